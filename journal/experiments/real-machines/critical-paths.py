#!/usr/bin/env python3
"""critical-paths.py [VERSION...]: when each level had each version, in ms from the commit, and the way of a slow mirror's last object."""
import sys
from traces import *

for v in map(int, sys.argv[1:]) if sys.argv[1:] else [v for v in sorted(start) if max(len(x.O) for x in runs[v].values()) > 60]:
    t0 = start[v]
    print("version", v, "at", (t0 - min(start.values())) // 1000, "s; offered", {n[:-5]: t - t0 for n, t in sorted(offered[v].items())})
    for region in ["eu", "us", "asia"]:
        xs = sorted((x for x in runs[v].values() if x.region == region and x.S and x.O), key=lambda x: x.S)
        first = {}
        for x in xs:
            for id, o in x.O.items():
                first[id] = min(first.get(id, o.t), o.t)
        text = " %-4s heard %s; objects in the region %s;" % (region, [q([x.T - t0 for x in xs], p) for p in (0.5, 1)], [q(first.values(), p) - t0 for p in (0.1, 0.5, 0.9, 1)])
        for level in sorted({x.level for x in xs}):
            done = [x.S - t0 for x in xs if x.level == level]
            text += " L%d(%d) %d %d" % (level, len(done), q(done, 0.5), max(done))
        x = xs[-2]
        id, way = max(x.O, key=lambda id: x.O[id].t), []
        while x and id in x.O and len(way) < 8:
            o = x.O[id]
            way.append("%s[L%d %s]@%d(%s)" % (x.name, x.level, x.region, o.t - t0, o.asked - t0 if o.asked else "pushed"))
            x = runs[v].get(o.source)
        print(text + "\n      ", " <- ".join(way), o.source)
