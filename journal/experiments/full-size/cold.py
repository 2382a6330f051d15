#!/usr/bin/env python3
"""cold.py [N]: print where the Nth cold start's time went, for mirrors of 100 Mbit/s or more. See traces.py."""
import collections, sys
from traces import *

texts = {host: files_of(host) for host in hosts}
events = {}
for name in mirrors:
    host, port = name.split(":")
    events[name] = [(int(w[0]), w[1]) for w in map(str.split, texts[host][port + ".trace"].splitlines()) if w[1:2] in (["started"], ["offered"])]
starts = sorted(t for e in events.values() for t, event in e if event == "started")
waves = [t for before, t in zip([0] + starts, starts) if t - before > 20000] + [float("inf")]
n = int(sys.argv[1]) if sys.argv[1:] else 1
begin, end = waves[n - 1], waves[n]

took = collections.defaultdict(list)
for name, m in mirrors.items():
    if m.mbit >= 100:
        seconds = min(((t - begin) / 1000 for t, event in events[name] if event == "offered" and begin < t < end), default=float("inf"))
        for group in "all", m.region, f"{m.mbit} {m.kind}":
            took[group].append(seconds)
print("s until a mirror serves: first, half, 90%, last; mirrors")
for group, times in sorted(took.items()):
    print(f"{group:12}", *(f"{q(times, share):6.0f}" for share in (0, 0.5, 0.9, 1)), f"{len(times):6}")

print("\nhosts up to the 90%: % of cores in", *COUNTERS[:6], "| % of the time stalled for a core, for the disk | MB/s in, out | MB out")
kinds = collections.defaultdict(list)
for host, h in hosts.items():
    times, rows = samples_in(texts[host]["host.samples"], 0, begin, min(begin + q(took["all"], 0.9) * 1000, end))
    if rows and h.role in ("near", "gigabit", "hundred"):
        kinds[h.role + " " + h.site].append((times[-1] - times[0], [sum(column) for column in zip(*rows)]))
for kind, uses in sorted(kinds.items()):
    ms, total = sum(t for t, _ in uses), [sum(column) for column in zip(*(u for _, u in uses))]
    print(f"{kind:13}", *(f"{100 * x / sum(total[:6]):5.1f}" for x in total[:6]), "|", *(f"{100 * x / ms:5.1f}" for x in total[6:8]), "|",
          *(f"{x / ms:5.1f}" for x in total[8:10]), "|", total[9] // 1000)
