#!/usr/bin/env python3
"""Times fixes of 10 MB while builders fill the origin's cores, on loopback. It needs four cores.

Usage: builders.py SLIPWAY EMPTY_FOLDER BUILDERS. The leader gets one core, the followers another, and the commands the rest.
"""
import io, os, random, subprocess, sys, tarfile, time

slipway, work, builders = sys.argv[1], sys.argv[2], int(sys.argv[3])
cores = sorted(os.sched_getaffinity(0))
os.chdir(work)
os.environ.update(SLIPWAY_REPO="conf/repo.toml", SLIPWAY_KEY="conf/admin.key", SLIPWAY_STATE=work + "/state", SLIPWAY_MARK_DIR=work + "/marks")


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout


def tar(name, files):
    with tarfile.open(name, "w") as t:
        for path, data in files.items():
            info = tarfile.TarInfo(path)
            info.size = len(data)
            t.addfile(info, io.BytesIO(data))
    return name


def fix():
    path, data = f"fix/{time.time()}", os.urandom(10_000_000)
    tar("fix.tar", {path: data})
    start = time.time()
    run(slipway, "publish", "--tar", "fix.tar")
    expected[path] = data
    return round(time.time() - start, 2)


def cpu(node):
    return sum(map(int, open(f"/proc/{node.pid}/stat").read().split()[13:15])) / 100


expected, sizes = {}, random.Random(1)
for i in range(builders):
    files = {f"release/{n}/{i}.pkg": os.urandom(1 + int(sizes.lognormvariate(9.94, 1.8))) for n in range(25)}
    tar(f"{i}.tar", files)
    if i % 20 == 0:
        expected.update([files.popitem()])
total = sum(os.path.getsize(f"{i}.tar") for i in range(builders))
run(slipway, "init", "conf", *[f"--origin=127.0.25.{i + 1}:24800" for i in range(3)])
nodes = [subprocess.Popen(["env", "GOMAXPROCS=2", slipway, "origin", "--config", f"conf/origin-{i}.toml", "--data", f"o{i}"], stderr=open(f"o{i}.log", "w")) for i in range(3)]
try:
    fix()
    status = run(slipway, "status", "--json").decode()
    leader = next(node for i, node in enumerate(nodes) if f'.{i + 1}:24800","leader":true' in status)
    for node in nodes:
        run("taskset", "-acp", str(cores[node is not leader]), str(node.pid))
    os.sched_setaffinity(0, cores[2:])
    alone = [fix() for _ in range(3)]
    time.sleep(2)
    before, began, fixes = cpu(leader), time.time(), []
    build = f"{slipway} publish --tar %.tar --stage s --state state% >/dev/null && echo $EPOCHREALTIME"
    farm = subprocess.Popen(f"seq 0 {builders - 1} | chrt -i 0 xargs -P0 -I% bash -c '{build}'", shell=True, stdout=subprocess.PIPE)
    while time.sleep(2.5) or farm.poll() is None:
        fixes.append(fix())
    times = sorted(float(line) - began for line in farm.stdout)
    assert len(times) == builders
    print(f"alone {alone}, among builders {fixes}; {total / 1e6:.0f} MB: p50 {times[builders // 2]:.1f}, last {times[-1]:.1f}; leader's CPU {cpu(leader) - before:.1f}")
    run(slipway, "publish", "--from-stage", "s")
    for path, data in expected.items():
        assert run(slipway, "cat", path) == data, path
finally:
    for node in nodes:
        node.kill()
