#!/usr/bin/env python3
"""Times the promotion of 100,000 files on three nodes, and counts the publisher's bytes on the wire.

Usage: promotion.py SLIPWAY EMPTY_FOLDER [SLIPWAY_WITHOUT_FOLDS]. It needs strace for the bytes, which come from a run of their own.
"""
import os, random, re, shutil, subprocess, sys, time

slipway, work = sys.argv[1:3]
os.chdir(work)
os.environ.update(SLIPWAY_REPO="conf/repo.toml", SLIPWAY_KEY="conf/admin.key", SLIPWAY_STATE=work + "/state", SLIPWAY_MARK_DIR=work + "/marks", S=slipway)


def sh(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def socket_bytes(command):
    sh("strace -ff -qq -y -s0 -o trace -e trace=read,write " + command)
    totals = {"read": 0, "write": 0}
    for call, size in re.findall(r"^(read|write)\(\d+<socket.* = (\d+)$", sh("cat trace.*; rm trace.*"), re.M):
        totals[call] += int(size)
    return totals


def measure(name, prepare, dest):
    times = []
    for run in range(4):
        command = prepare(run)
        start = time.time()
        wire = sh(command) if run < 3 or not shutil.which("strace") else socket_bytes(command)
        times.append(round(time.time() - start, 2))
        sample = random.choice(paths)
        sh(f"$S cat {dest}{run}/{sample} | cmp - tree/*/{sample}")
    listed = sum(line.endswith(".deb") for line in sh(f"$S ls -R {dest}3").splitlines())
    assert listed == len(paths), listed
    print(name, times[:3], wire, flush=True)


def by_list(run):
    with open("list", "w") as f:
        f.writelines(f"testing/{p}=list{run}/{p}\n" for p in paths)
    return "$S publish --copy-from list"


def renaming(program, dest):
    def prepare(run):
        sh(f"mv tree/* tree/{dest}{run}")
        return program + " publish tree --allow-mass-delete"
    return prepare


paths = []
for _ in range(10_000):
    name = "".join(random.choices("abcdefghijklmnopqrstuvwxyz", k=random.randint(6, 14)))
    version = "%d.%d-%d" % (random.randrange(9), random.randrange(40), random.randrange(5))
    os.makedirs(f"tree/testing/{name[0]}/{name}")
    for part in "bin dev doc dbg data common utils lib tools extra".split():
        paths.append(f"{name[0]}/{name}/{name}-{part}_{version}_amd64.deb")
        with open("tree/testing/" + paths[-1], "wb") as f:
            f.write(os.urandom(200))
paths.sort()
sh("$S init conf " + " ".join(f"--origin 127.0.24.{i + 1}:24700" for i in range(3)))
nodes = [subprocess.Popen([slipway, "origin", "--config", f"conf/origin-{i}.toml", "--data", f"o{i}"], stderr=open(f"o{i}.log", "w")) for i in range(3)]
try:
    sh("$S publish tree")
    if len(sys.argv) > 3:
        measure("working copy, guessed", renaming("$S", "guessed"), "guessed")
        measure("working copy, in full", renaming(sys.argv[3], "full"), "full")
    else:
        measure("cp", lambda run: f"$S cp testing cp{run}", "cp")
        measure("mv", lambda run: f"$S mv cp{run} mv{run}", "mv")
        measure("--copy-from", by_list, "list")
finally:
    for node in nodes:
        node.kill()
