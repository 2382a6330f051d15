"""Loads one run from the current folder, which has hosts.txt, mirrors.txt, and each host's results in a folder of its name.

All times are ms since the publish was due, on the publisher's clock.
"""
import bisect, collections, csv, datetime, glob, gzip, json, tarfile
from types import SimpleNamespace as NS

hosts = {name: NS(role=role, site=site, cores=int(cores)) for name, role, site, cores in map(str.split, open("hosts.txt"))}
mirrors = {u[7:]: NS(mbit=int(m), kind=k, region=r) for u, m, _, k, r in map(str.split, open("mirrors.txt"))}
publisher = next(name for name, h in hosts.items() if h.role == "publisher")
COUNTERS = "user system interrupts steal iowait idle cpu_stall io_stall received sent again".split()


def q(values, p):
    values = sorted(v for v in values if v is not None)
    return values[min(len(values) - 1, int(p * len(values)))] if values else float("nan")


def files_of(host):
    texts = collections.defaultdict(str)
    for path in sorted(glob.glob(host + "/trace-*.tar.xz")):
        with tarfile.open(path) as tar:
            for member in filter(tarfile.TarInfo.isfile, tar):
                texts[member.name[2:]] += tar.extractfile(member).read().decode(errors="replace")
    return texts


def samples_in(text, offset, begin, end):
    times, rows, now = [], [], None
    for w in map(str.split, text.splitlines()):
        if len(w) == 12:
            now = int(w[0][1:]) if w[0][0] == "@" else now and now + int(w[0])
            if now and begin < now - offset < end:
                times.append(now - offset)
                rows.append(list(map(int, w[1:])))
    return times, rows


class Run:
    def __init__(self, name):
        folder = f"{publisher}/{name}"
        self.publishes = [NS(version=p["version"], due=datetime.datetime.fromisoformat(p["due"]).timestamp() * 1000, ack=p["acknowledged"], pairs=[], origin={})
                          for p in json.load(open(folder + "/report.json"))["lag"]["publishes"]]
        offsets = collections.defaultdict(list)
        for w in map(str.split, open(folder + "/output")):
            if w[:1] == ["offset"]:
                offsets[w[1][7:].split(":")[0]].append(int(w[2]) / 1000)
        begin, end = self.publishes[0].due - 1000, self.publishes[-1].due + 30000
        self.events, self.places, self.samples, self.logs = {}, {}, {}, {}
        for host in hosts:
            offset = q(offsets.get(host, [0]), 0.5)
            for file, text in files_of(host).items():
                server = host + ":" + file.split(".")[0]
                if file == "host.samples":
                    self.samples[host] = samples_in(text, offset, begin, end)
                elif file.endswith(".log"):
                    self.logs[server] = text
                elif file.endswith(".trace"):
                    lines = [(int(w[0]) - offset, w[1], w[2:]) for w in map(str.split, text.splitlines()) if len(w) > 1 and w[0].isdigit()]
                    self.places[server] = [(t, w) for t, event, w in lines if event == "place"]
                    self.events[server] = by_version = collections.defaultdict(list)
                    for t, event, w in lines:
                        if begin < t < end and event != "place":
                            by_version[int(w[0]) if w and w[0].isdigit() and "publisher" not in file else 0].append((t, event, w[1:]))
        for p in self.publishes:
            p.origin = {s: self.timeline(s, p) for s in self.events if s.endswith(":7000") and p.version in self.events[s]}
            p.command = {event: t - p.due for t, event, _ in reversed(self.events.get(publisher + ":publisher", {}).get(0, [])) if t >= p.due}
        for row in csv.DictReader(gzip.open(folder + "/lag.csv.gz", "rt")):
            if row["headline"] == "true":
                p, server = self.publishes[int(row["publish"]) - 1], row["mirror"].removeprefix("http://")
                x = self.timeline(server, p)
                place = [w for t, w in self.places.get(server, []) if t < p.due + 300][-1:] or [[-1, 0]]
                vars(x).update(vars(mirrors[server]), name=server, host=server.split(":")[0], p=p, change=row["kind"], holder=float(place[0][1]) > 0, level=int(place[0][0]))
                x.t["served"] = float(row["lag_s"].replace("never", "") or "inf") * 1000
                p.pairs.append(x)
        self.pairs = [x for p in self.publishes for x in p.pairs]

    def timeline(self, server, p):
        x = NS(t={}, words={})
        for t, event, w in self.events.get(server, {}).get(p.version, []):
            if event not in x.t or event in ("fetched", "unpacked"):
                x.t[event], x.words[event] = t - p.due, w
        return x

    def used(self, host, p, begin, end):
        """What a host's counters gained between two times of a publish."""
        times, rows = self.samples.get(host, ([], []))
        sums = [0] * len(COUNTERS)
        for i in range(max(bisect.bisect(times, p.due + begin), 1), min(bisect.bisect(times, p.due + end) + 1, len(times))):
            part = (min(times[i], p.due + end) - max(times[i - 1], p.due + begin)) / max(times[i] - times[i - 1], 1)
            sums = [s + part * n for s, n in zip(sums, rows[i])]
        return dict(zip(COUNTERS, sums))
