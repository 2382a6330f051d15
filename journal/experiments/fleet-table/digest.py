#!/usr/bin/env python3
"""Print a few lines that stand for one run of `slipway-lab fleet` or `peer`.

Usage: digest.py FOLDER, where FOLDER.log holds what the run printed.
The last line is a histogram of the headline lags: the first bin's number, then
a count for each bin. Bin N ends at 1.03**N seconds.
"""
import collections
import csv
import json
import math
import pathlib
import re
import sys

out = pathlib.Path(sys.argv[1])
log = pathlib.Path(f"{out}.log").read_text()


def spread(s):
    return "/".join("never" if s[k] is None else f"{s[k]:.2f}" for k in ("p50", "p99", "max"))


def summary(report):
    lag, cost = report["lag"], report["cost"]
    print(f"seed {report['seed']}", *(f"{g['name'].strip()[:12]} {spread(g)} n{g['count']}-{g['never']};" for g in lag["groups"]
                                      if g["name"] != "1 Mbit/s"), "ack", spread(lag["acknowledged"]), "wrong", len(lag["wrong"] or []))
    print(f"{cost['seconds']:.0f}s origin {cost['origin_bytes'] / 1e6:.0f}MB {cost['origin_copies']:.2f}x",
          *(f"{r['name'][:6]} {r['cpu_seconds'] / cost['seconds']:.2f}c {r['max_peak_rss'] >> 20}M;" for r in cost["roles"] or []),
          *re.findall(r"machine: (.*)", log))
    if "seeding" in report:
        print("seeding", spread(report["seeding"]), *re.findall(r"sessions: .*", log))


def uplinks(status):
    """The least, median and greatest measured uplink of each class of relay."""
    classes = {url: mbit for url, mbit, *_ in map(str.split, (out / "mirrors.txt").read_text().splitlines())}
    rates = collections.defaultdict(list)
    for m in status.get("mirrors") or []:
        if m.get("relay"):
            rates[classes.get(m["url"])].append(int(re.match(r"\d*", m.get("link", {}).get("up", "")).group() or 0) // 125000)
    for mbit, up in rates.items():
        up.sort()
        print(f"up{mbit} {up[0]}/{up[len(up) // 10]}/{up[len(up) // 2]}/{up[-1]} unmeasured {up.count(0)}", end="; ")
    print()


def histogram(rows):
    lags = (float(row["lag_s"]) for row in rows if row["headline"] == "true")
    bins = collections.Counter(math.ceil(math.log(lag, 1.03)) for lag in lags if math.isfinite(lag))
    if bins:
        counts = (str(bins[n] or "") for n in range(min(bins), max(bins) + 1))
        print(f"H{min(bins)}:" + ",".join(counts))


report = json.loads((out / "report.json").read_text())
if "lag" not in report:
    sys.exit(log[-500:])
summary(report)
each = re.findall(r"fast mirrors .* p99 ([\d.]+) s", log)
print("p99s", *(f"{float(p):.2f}" for p in each[::len(each) // 50 + 1]))
if (out / "status.json").exists():
    uplinks(json.loads((out / "status.json").read_text() or "{}"))
histogram(csv.DictReader((out / "lag.csv").open()))
