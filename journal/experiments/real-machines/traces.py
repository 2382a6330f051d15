"""Loads the traces that add-trace.py has servers write, from HOST/PORT.trace in the current folder."""
import collections, glob
from types import SimpleNamespace as NS

info = {u[7:]: NS(mbit=int(m), kind=k, region=r) for u, m, _, k, r in map(str.split, open("mirrors.txt"))}
runs = collections.defaultdict(dict)  # version -> mirror -> its transfer
lines = collections.defaultdict(lambda: collections.defaultdict(list))  # server -> letter -> (time, words...)
for path in glob.glob("*/*.trace"):
    name, x, plan = path.replace("/", ":")[:-6], None, None
    for line in open(path):
        w = line.split()
        if len(w) < 3 or not w[0].isdigit():
            continue
        t, letter, w = int(w[0]), w[1], w[2:]
        lines[name][letter].append((t, *w))
        if letter == "P":
            plan = " ".join(w)
        elif letter == "T" and name not in runs[int(w[0])]:
            level = int(plan[1:].split(".")[0]) if plan else -1
            x = runs[int(w[0])][name] = NS(name=name, T=t, rate=int(w[1]), O={}, R=[], F=None, S=None, plan=plan, level=level, **vars(info[name]))
        elif x and letter == "O" and len(w) == 5:
            x.O[w[0]] = NS(t=t, kB=int(w[1]), source=w[2], part=int(w[3]), asked=t - int(w[4]) if int(w[4]) >= 0 else None)
        elif x and letter == "R" and len(w) == 11:
            count, part, age, replied, outcome, passed, dialled, kB, wait = map(int, w[2:])
            x.R.append(NS(t=t, began=t - age, source=w[0], id=w[1], count=count, part=part, replied=replied, outcome=outcome, passed=passed, dialled=dialled, kB=kB, wait=wait))
        elif x and letter in "FS":
            setattr(x, letter, t)

offered = collections.defaultdict(dict)  # version -> origin node -> time
for name in lines:
    if name not in info:
        for t, v in lines[name]["W"]:
            offered[int(v)].setdefault(name, t)
start = {v: min(offered[v].values()) for v in runs if offered[v]}


def q(values, p):
    values = sorted(values)
    return values[min(len(values) - 1, int(p * len(values)))] if values else None
