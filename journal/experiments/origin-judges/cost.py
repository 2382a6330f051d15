#!/usr/bin/env python3
"""Times publishes by several builds, in turns, each with its own three-node origin.

Usage, as root: unshare -n cost.py small|large ROUNDS BINARY...
"""
import io, os, statistics, subprocess, sys, tarfile, tempfile, time

size, rounds, binaries = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
FILES = 10_000 if size == "small" else 500_000


def write_tar(path, members):
    with tarfile.open(path, "w", format=tarfile.USTAR_FORMAT) as tar:
        for name, text in members:
            info = tarfile.TarInfo(name)
            info.size = len(text)
            tar.addfile(info, io.BytesIO(text.encode()))


class Site:
    def __init__(self, binary, port, top):
        self.binary, self.dir = binary, f"{top}/{port}"
        os.makedirs(self.dir + "/tree")
        self.env = dict(os.environ, SLIPWAY_REPO="conf/repo.toml", SLIPWAY_KEY="conf/admin.key", SLIPWAY_STATE="state")
        self.run("init", "conf", *[f"--origin=127.0.0.1:{port + 2 * i}" for i in range(3)])
        self.nodes = [subprocess.Popen([binary, "origin", "--config", f"conf/origin-{i}.toml", "--data", f"o{i}"],
                                       cwd=self.dir, stderr=subprocess.DEVNULL) for i in range(3)]

    def run(self, *args):
        return subprocess.run([self.binary, *args], cwd=self.dir, env=self.env, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def publish(self, *args):
        start = time.monotonic()
        said = self.run("publish", *args)
        if "--dry-run" not in args:
            self.head = said
        return 1000 * (time.monotonic() - start)

    def tar(self, members, *args):
        write_tar(self.dir + "/job.tar", members)
        return self.publish("--tar", "job.tar", "--base", self.head, *args)

    def tree(self, name, text):
        with open(f"{self.dir}/tree/{name}", "w") as file:
            file.write(text)
        return self.publish("tree", "--prefix", "copy", "--allow-mass-delete")

    def small(self, n):
        yield "working copy adds", self.tree("new", f"a{n}")
        os.remove(self.dir + "/tree/new")
        yield "working copy deletes", self.tree(f"kept{n}", f"b{n}")
        yield "tar", self.tar([("index", f"c{n}"), (f"pool/1/c{n}", f"d{n}")])
        job = [("index", f"e{n}"), (f"pool/2/e{n}", f"f{n}")], "--id", f"job{n}", "--delete", f"pool/1/c{n}"
        yield "its dry run", self.tar(*job, "--dry-run")
        yield "tar with --id and --delete", self.tar(*job)

    def large(self, n):
        rules = [(".slipwayignore", "".join(f"*.x{n}{i}\n" for i in range(10)))]
        yield "top ignore file edited", self.tar(rules)
        yield "sync beside an excluded pool", self.tar(rules + [("index", str(n))], "--sync", "--exclude", "/pool")
        yield "dry run of a sync that deletes all", self.tar(rules, "--sync", "--allow-mass-delete", "--dry-run")
        yield "dry run of an import", self.publish("--tar", "../all.tar", "--prefix", "again", "--dry-run")


subprocess.run("ip link set lo up".split(), check=True)
with tempfile.TemporaryDirectory() as top:
    write_tar(top + "/all.tar", ((f"pool/{i // 100}/package_{i}_amd64.deb", "") for i in range(FILES)))
    sites = [Site(binary, 7000 + 100 * i, top) for i, binary in enumerate(binaries)]
    try:
        for site in sites:
            site.publish("--tar", "../all.tar")
        times = {}
        for n in range(rounds):
            for site in sites:
                for job, ms in getattr(site, size)(n):
                    times.setdefault(job, {}).setdefault(site, []).append(ms)
        for job, by_site in times.items():
            print(f"{job:36}", *(f"{statistics.median(ms):8.1f} ({min(ms):.0f}-{max(ms):.0f})" for ms in by_site.values()))
    finally:
        for site in sites:
            for node in site.nodes:
                node.kill()
                node.wait()
