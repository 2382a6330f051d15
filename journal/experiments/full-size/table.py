#!/usr/bin/env python3
"""table.py RUN [CHANGE]: print where a run's time went, for mirrors of 100 Mbit/s or more. See traces.py."""
import collections, sys
from traces import *

run = Run(sys.argv[1])
publishes = [p for p in run.publishes if p.pairs and sys.argv[2:] in ([], [p.pairs[0].change])]
publishes = publishes[::len(publishes) // 101 + 1]  # a storm has thousands
pairs = [x for p in publishes for x in p.pairs]
mean = lambda values: sum(values) / max(len(values), 1)
group = lambda x: f"{x.mbit} " + ("holder" if x.holder else x.kind)


def row(name, times_of):
    each = [t for t in ([t for t in times_of(p) if t is not None] for p in publishes) if t]
    print(f"{name:12}", *(f"{q([q(t, share) for t in each], 0.5):6.0f}" for share in (0, 0.5, 0.9, 1)), f"{q(map(max, each), 1):6.0f}", f"{sum(map(len, each)):6}")


print(len(publishes), "publishes. In the median one, ms: first, half, 90%, last; the worst last; count")
for event in "started ticket scanned uploaded answered".split():
    row(event, lambda p: [p.command.get(event)])
for event in "request coding sealed prepared offered key".split():
    row("o." + event, lambda p: [x.t.get(event) for x in p.origin.values()])
for event in "note heard key unpacking patch patched enough gaveup decoded unpacked fetched offered served".split():
    row(event, lambda p: [x.t.get(event) for x in p.pairs])

SEGMENTS = "origin path receiving decoding storing asking syncing reader".split()
for p in publishes:
    p.ninety = q([x.t["served"] for x in p.pairs], 0.9)
    pushed = q([x.t.get("sealed", x.t.get("key")) for x in p.origin.values()], 0)
    for x in p.pairs:
        t, x.ends = x.t, []
        for end in pushed, t.get("note"), t.get("enough", t.get("gaveup")), t.get("decoded"), t.get("unpacked"), t.get("fetched"), t.get("offered"), t["served"]:
            x.ends.append(min(max([0 if end is None or end != end else end, *x.ends[-1:]]), t["served"]))
        x.spent = dict(zip(SEGMENTS, (b - a for a, b in zip([0] + x.ends, x.ends))))
        x.used = run.used(x.host, p, x.ends[0], min(t["served"], 9000))
        x.stolen = x.used["steal"] / max(sum(x.used[c] for c in COUNTERS[:6]), 1)
        push = x.words.get("enough", x.words.get("gaveup", ["0"]))
        x.shreds = sum(int(f.split("/")[2]) for f in push[1:])
        x.cpu = [int(b) - int(a) for a, b in zip(x.words.get("before", []), x.words.get("after", []))]

print("\nmedian ms:", *SEGMENTS, "| p50 p99 | shreds | the process's user, system, queued | pairs")
groups = collections.defaultdict(list)
for x in pairs:
    groups[x.region + " " + group(x)].append(x)
for name, xs in sorted(groups.items()):
    typical = {s: q([x.spent[s] for x in xs], 0.5) for s in SEGMENTS}
    for x in xs:
        x.excess = max(SEGMENTS, key=lambda s: x.spent[s] - typical[s])
    print(f"{name:17}", *(f"{t:5.0f}" for t in typical.values()), "|", *(f"{q([x.t['served'] for x in xs], s):5.0f}" for s in (0.5, 0.99)), "|",
          q([x.shreds for x in xs], 0.5), "|", *(q([x.cpu[i] for x in xs if x.cpu], 0.5) for i in range(3)), "|", len(xs))

print("\n% of the mirrors' time up to the 90%:", *SEGMENTS, "done")
for mbit in 100, 1000:
    xs = [x for x in pairs if x.mbit == mbit]
    ends = [mean([min(x.ends[i], x.p.ninety) / x.p.ninety for x in xs]) for i in range(len(SEGMENTS))]
    print(f"{mbit:5}", *(f"{100 * (b - a):5.1f}" for a, b in zip([0] + ends, ends + [1])))

print("\nhosts up to the 90%: % of cores in", *COUNTERS[:6], "| % of the time stalled for a core, for the disk | MB/s in, out | segments sent again")
kinds = collections.defaultdict(list)
for p in publishes:
    members = {x.host: group(x) if x.mbit > 100 else "100" for x in p.pairs} | {s.split(":")[0]: "origin" for s in p.origin} | {publisher: "publisher"}
    for host, kind in members.items():
        kinds[kind].append((p.ninety, run.used(host, p, 0, p.ninety)))
for kind, uses in sorted(kinds.items()):
    total = {c: sum(u[c] for _, u in uses) for c in COUNTERS}
    ms, ticks = sum(t for t, _ in uses), max(sum(total[c] for c in COUNTERS[:6]), 1)
    print(f"{kind:12}", *(f"{100 * total[c] / ticks:5.1f}" for c in COUNTERS[:6]), "|", *(f"{100 * total[c] / ms:5.1f}" for c in COUNTERS[6:8]), "|",
          *(f"{total[c] / ms:5.1f}" for c in COUNTERS[8:10]), "|", round(total["again"] / len(uses)))

slowest = q([x.t["served"] for x in pairs], 0.99)
for name, xs in ("all", pairs), ("after the 90%", [x for x in pairs if x.t["served"] > x.p.ninety]), ("the slowest 1%", [x for x in pairs if x.t["served"] >= slowest]):
    print(f"\n{name}: {len(xs)} pairs; mean ms", {s: round(mean([min(x.spent[s], 60000) for x in xs])) for s in SEGMENTS}, f"stolen {mean([x.stolen for x in xs]):.0%}")
    for key in (lambda x: x.excess, lambda x: x.region, group, lambda x: x.host, lambda x: x.p.version, lambda x: "stolen" if x.stolen > 0.15 else "not stolen",
                lambda x: "pushed" if "enough" in x.t else "gave up" if "gaveup" in x.t else "no push"):
        print("  ", ", ".join(f"{k} {n / len(xs):.1%}" for k, n in collections.Counter(map(key, xs)).most_common(6)))
