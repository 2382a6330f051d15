#!/usr/bin/env python3
"""measure.py SLIPWAY PACKAGES FOLDER [FORM...]: times publishes of ten real lists.

PACKAGES is an uncompressed Debian list. Each of ten architectures gets a copy, and each package a small file.
A publish rebuilds 30 packages in each list, and deletes their old files. Another publisher replaces one file meanwhile.
"""
import hashlib, io, os, random, re, shutil, statistics, subprocess, sys, tarfile, threading, time

slipway, packages, work, *forms = sys.argv[1:]
COMPRESS = {"plain": ("", None), "gzip": (".gz", ["gzip", "-6n"]), "zstd": (".zst", ["zstd", "-q"]), "xz": (".xz", ["xz", "-1"])}
env = dict(os.environ, SLIPWAY_STATE=f"{work}/state", SLIPWAY_REPO=f"{work}/up/repo.toml", SLIPWAY_KEY=f"{work}/up/admin.key")


def run(*args, **options):
    began = time.monotonic()
    out = subprocess.run([slipway, *args], env=env, check=True, stdout=subprocess.PIPE, **options).stdout
    return time.monotonic() - began, out.decode().strip()


def tar_of(files):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w") as tar:
        for name, content in files.items():
            info = tarfile.TarInfo(name)
            info.size = len(content)
            tar.addfile(info, io.BytesIO(content))
    return out.getvalue()


def name_of(stanza):
    return re.search(rb"^Filename: (.*)", stanza, re.M)[1]


def naming(stanza, name):
    """The package's file holds its own name."""
    for field, value in ((b"Filename", name), (b"Size", b"%d" % len(name)), (b"SHA256", hashlib.sha256(name).hexdigest().encode())):
        stanza = re.sub(rb"(?m)^%s: .*" % field, lambda _: field + b": " + value, stanza)
    return stanza


def write_lists(form):
    extension, command = COMPRESS[form]
    shutil.rmtree(f"{work}/out", ignore_errors=True)
    jobs = []
    for arch, stanzas in enumerate(lists):
        os.makedirs(folder := f"{work}/out/dists/stable/main/binary-{arch}")
        open(f"{folder}/Packages", "wb").write(b"\n\n".join(stanzas) + b"\n\n")
        if command:
            jobs.append(subprocess.Popen(command + ["--rm"] * (form == "zstd") + [f"{folder}/Packages"]))
    for job in jobs:
        job.wait()


def beside_others(*args):
    waits, done = [], threading.Event()

    def others():
        while not done.is_set():
            waits.append(run("publish", "--tar", "-", "--prefix", "other", "--overwrite", input=tar_of({"hot": os.urandom(9)}))[0])
            done.wait(0.05)

    (thread := threading.Thread(target=others)).start()
    try:
        return run(*args)[0], max(waits, default=0)
    finally:
        done.set()
        thread.join()


original = open(packages, "rb").read().strip().split(b"\n\n")
lists = [[naming(s, name_of(s).replace(b"_amd64.", b"_arch%d." % arch)) for s in original] for arch in range(10)]
os.makedirs(work)
up = subprocess.Popen([slipway, "up", "--data", f"{work}/up", "--origins", "1", "--mirrors", "0", "--port", "18640"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    time.sleep(4)
    pool = {name_of(s).decode(): name_of(s) for stanzas in lists for s in stanzas}
    print(len(pool), "packages took %.1f s" % run("publish", "--tar", "-", "--prefix", "debian", input=tar_of(pool))[0], flush=True)
    own = [i for i, s in enumerate(original) if b"_amd64." in name_of(s)]
    for form in forms:
        write_lists(form)
        first = run("publish", f"{work}/out/dists", "--prefix", "debian/dists", "--sync", "--allow-mass-delete", "--base", run("pin", "--origin")[1])[0]
        print(form, "first: %.2f s" % first, flush=True)
        took = []
        for _ in range(5):
            time.sleep(3)  # for the last version's patches
            added, deleted = [], []
            for stanzas in lists:
                for i in random.sample(own, 30):
                    deleted.append(name_of(stanzas[i]))
                    added.append(deleted[-1][:-4] + b"+b.deb")
                    stanzas[i] = naming(stanzas[i], added[-1])
            write_lists(form)
            for name in added:
                os.makedirs(os.path.dirname(path := f"{work}/out/{name.decode()}"), exist_ok=True)
                open(path, "wb").write(name)
            open(f"{work}/deleted", "wb").write(b"\n".join(deleted))
            took.append(beside_others("publish", f"{work}/out", "--prefix", "debian", "--delete-from", f"{work}/deleted", "--base", run("pin", "--origin")[1]))
        print(f"  median {statistics.median(t for t, _ in took):.2f} s of", *(f"{t:.2f}" for t, _ in took), f"; others at most {max(w for _, w in took):.2f} s", flush=True)
    memory = subprocess.run(f"grep -h VmHWM $(pgrep -P {up.pid} | sed 's|.*|/proc/&/status|')", shell=True, stdout=subprocess.PIPE).stdout
    print(memory.decode().strip())
finally:
    up.terminate()
    up.wait()
    shutil.rmtree(work)
