#!/usr/bin/env python3
"""Times a release on loopback: release.py SLIPWAY [FILES [BYTES_EACH]].

Three origin nodes, and three mirrors that are held to 100 Mbit/s. Every file is checked on one mirror.
With FILES of 0 it times only an import and small publishes, with no limit, which any release can do.
"""
import os, statistics, subprocess, sys, tempfile, time, urllib.request

program = os.path.abspath(sys.argv[1])
files, size = [int(n) for n in sys.argv[2:]] + [10_000, 100_000][len(sys.argv) - 2:]
origins = [f"127.0.0.1:{23610 + 2 * i}" for i in range(3)]
mirrors = [f"127.0.0.1:{23620 + i}" for i in range(3)]
servers = []


def run(*args):
    return subprocess.run([program, *args], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def serve(*args):
    servers.append(subprocess.Popen([program, *args], stderr=subprocess.DEVNULL))


def write(folder, count, size):
    for i in range(count):
        os.makedirs(f"{folder}/{i // 100}", exist_ok=True)
        with open(f"{folder}/{i // 100}/package-{i}.rpm", "wb") as f:
            f.write(os.urandom(size))


def publish(*args):
    """Returns the seconds to the acknowledgement, and from that to the last mirror."""
    start = time.time()
    version = int(run("publish", *args))
    acknowledged = time.time()
    for mirror in mirrors:
        while int(urllib.request.urlopen(f"http://{mirror}/latest").read()) < version:
            time.sleep(0.002)
    return acknowledged - start, time.time() - acknowledged


def fixes(when):
    lags = []
    for _ in range(40):
        write("fix", 1, 50_000)
        lags.append(publish("fix", "--prefix", "fix")[1])
        time.sleep(0.1)
    print(f"40 fixes {when}: median {statistics.median(lags):.3f} s, worst {max(lags):.3f} s")


def release():
    write("release", files, size)
    start = time.time()
    run("publish", "release", "--prefix", "release", "--stage", "r")
    print(f"staged in {time.time() - start:.1f} s")
    start = time.time()
    run("stage", "spread", "r")
    time.sleep(10)
    print(run("stage"))
    fixes("while it spreads")
    run("status", "--wait-stage", "r")
    took = time.time() - start
    print(f"spread in {took:.1f} s, or {files * size * 8 / took / 1e8:.2f} of the link")
    print("landed in %.2f s, and on the mirrors %.2f s later" % publish("--from-stage", "r"))
    run("cmp", "release", "release", "--mirror", "http://" + mirrors[0])


with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    os.environ.update(SLIPWAY_REPO="conf/repo.toml", SLIPWAY_KEY="conf/admin.key", SLIPWAY_STATE=scratch + "/state", SLIPWAY_MARK_DIR=scratch + "/marks")
    try:
        run("init", "conf", *[f"--origin={o}" for o in origins])
        for i in range(3):
            serve("origin", f"--config=conf/origin-{i}.toml", f"--data=origin-{i}")
        write("fix", 1, 1)
        run("publish", "fix", "--prefix", "fix")
        for i, address in enumerate(mirrors):
            run("grant", "mirror", f"m{i}", "-o", f"m{i}.key")
            serve("mirror", f"--data=m{i}", f"--key=m{i}.key", "--listen", address, "--advertise", "http://" + address, *(["--download-limit=100Mbit"] if files else []))
        run("status", "--wait", "1")
        time.sleep(3)
        if files:
            fixes("before")
            release()
        else:
            write("import", 200_000, 20)
            print("200,000 files in %.2f s, and on the mirrors %.2f s later" % publish("import", "--prefix", "import"))
            fixes("after that")
    finally:
        for server in servers:
            server.kill()
            server.wait()
