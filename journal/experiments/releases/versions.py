#!/usr/bin/env python3
"""versions.py SLIPWAY LAB VERSIONS PORT SEED: one origin and one mirror that retain so many versions.

The tree is 20,000 files of the stand-in. One file, chosen by Zipf popularity, is published 25 times a
second, and retention is set so that VERSIONS are kept. Once the oldest expire, 300 publishes are timed.
The servers' CPU for each then includes freeing one version. Every change is read back from the mirror.
"""
import http.client, json, os, random, statistics, subprocess, sys, tempfile, time

slipway, lab, (versions, port, seed) = sys.argv[1], sys.argv[2], map(int, sys.argv[3:6])
RATE, TIMED = 25, 300
random.seed(seed)
home = tempfile.TemporaryDirectory()
os.chdir(home.name)
os.environ.update(SLIPWAY_REPO="c/repo.toml", SLIPWAY_STATE="state")


def run(*args, **more):
    return subprocess.run(args, check=True, capture_output=True, text=True, **more).stdout


class Server:
    def __init__(self, port, *args):
        self.port, self.args = port, args
        self.start()

    def start(self):
        self.process = subprocess.Popen([slipway, *self.args], stderr=subprocess.DEVNULL)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def wait_for(self, version, path, content):
        start = time.monotonic()
        while time.monotonic() < start + 60:
            try:
                connection = http.client.HTTPConnection("127.0.0.1", self.port)
                connection.request("GET", "/latest")
                if connection.getresponse().read().strip() == str(version).encode():
                    connection.request("GET", f"/v/{version}/{path}")
                    assert connection.getresponse().read() == content, "wrong bytes"
                    return time.monotonic() - start
            except OSError:
                pass
            time.sleep(0.0005)
        raise TimeoutError(version)

    def cpu(self):
        fields = open(f"/proc/{self.process.pid}/stat").read().split()
        return (int(fields[13]) + int(fields[14])) / 100

    def peak(self):
        return next(int(l.split()[1]) for l in open(f"/proc/{self.process.pid}/status") if "VmHWM" in l) // 1024


def ms(times):
    return f"{statistics.median(times) * 1000:.1f}"


run(slipway, "init", "c", "--origin", f"127.0.0.1:{port}", "--retention", f"{versions // RATE + 1}s")
run(lab, "tree", "--files", "20000", "--bytes", "20MB", "--index", "1kB", "--seed", str(seed), "--dir", "tree")
paths = sorted(os.path.join(d, f)[5:] for d, _, files in os.walk("tree") for f in files if not os.path.islink(f"{d}/{f}"))
random.shuffle(paths)
origin = Server(port, "origin", "--config", "c/origin-0.toml", "--data", "origin")
mirror = Server(port + 5, "mirror", "--data", "mirror", "--listen", f"127.0.0.1:{port + 5}")
try:
    run(slipway, "publish", "tree", "--key", "c/admin.key")
    publishes, updates, began = [], [], time.monotonic()
    changes = random.choices(paths, [1 / (rank + 1) for rank in range(len(paths))], k=versions + 200 + TIMED)
    for i, path in enumerate(changes):
        if i == len(changes) - TIMED:
            before = origin.cpu(), mirror.cpu()
        content = random.randbytes(1000)
        with open(f"tree/{path}", "wb") as f:
            f.write(content)
        time.sleep(max(0, began + i / RATE - time.monotonic()))
        start = time.monotonic()
        version = int(run(slipway, "publish", "tree", "--key", "c/admin.key", "--paths-from", "-", input=path + "\n"))
        publishes.append(time.monotonic() - start)
        updates.append(mirror.wait_for(version, path, content))
    cpu = [(server.cpu() - was) / TIMED for server, was in zip((origin, mirror), before)]
    status = http.client.HTTPConnection("127.0.0.1", mirror.port)
    status.request("GET", "/status")
    line = (f"retained {json.load(status.getresponse())['retained']}; ms: publish {ms(publishes[-TIMED:])}, update {ms(updates[-TIMED:])}, "
            f"CPU {ms(cpu[:1])} and {ms(cpu[1:])}; MiB {origin.peak()} and {mirror.peak()}; restart ms")
    for server in origin, mirror:
        restarts = []
        for _ in range(7):
            server.kill()
            server.start()
            restarts.append(server.wait_for(version, path, content))
        line += " " + ms(restarts)
    print(line)
finally:
    origin.kill()
    mirror.kill()
