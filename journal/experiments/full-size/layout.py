#!/usr/bin/env python3
"""layout.py HOST-PATTERN full|third|overload|tiny|crowd: deal the Internet fleet out to numbered hosts.

Writes hosts.txt (name, role, site, cores) and mirrors.txt. "full" has 600 mirrors on 256 hosts, "third" all of asia's fast
mirrors and a quarter of the others, "overload" the same with 32 slow ones, and "crowd" 2,000 mirrors on 25 hosts.
"""
import sys

pattern, size = sys.argv[1:]
regions = ["eu", "us", "asia"]
hosts, mirrors = [], []
# role, cores, Mbit/s, relays in five, and for each region (hosts, mirrors)
classes = {
    "full": [
        ("gigabit", 2, 1000, 5, [(54, 54), (42, 42), (24, 24)]),
        ("gigabit", 2, 1000, 0, [(7, 14), (5, 10), (3, 6)]),
        ("hundred", 3, 100, 4, [(40, 120), (32, 96), (18, 54)]),
        ("ten", 2, 10, 0, [(5, 65), (4, 50), (3, 35)]),
        ("one", 1, 1, 0, [(1, 10), (1, 10), (1, 10)]),
    ],
    "third": [
        ("gigabit", 2, 1000, 5, [(14, 14), (10, 10), (24, 24)]),
        ("gigabit", 2, 1000, 0, [(2, 4), (1, 2), (3, 6)]),
        ("hundred", 3, 100, 4, [(10, 30), (8, 24), (18, 54)]),
        ("ten", 2, 10, 0, [(1, 13), (1, 13), (3, 35)]),
    ],
    "overload": [
        ("gigabit", 2, 1000, 5, [(14, 14), (10, 10), (24, 24)]),
        ("gigabit", 2, 1000, 0, [(2, 4), (1, 2), (3, 6)]),
        ("hundred", 3, 100, 4, [(10, 30), (8, 24), (18, 54)]),
        ("ten", 2, 10, 0, [(1, 8), (1, 8), (2, 16)]),
    ],
    "tiny": [
        ("gigabit", 2, 1000, 5, [(2, 2), (2, 2), (2, 2)]),
        ("hundred", 3, 100, 4, [(1, 3), (1, 3), (1, 3)]),
        ("ten", 2, 10, 0, [(1, 13), (0, 0), (0, 0)]),
    ],
    "crowd": [("crowd", 8, 1000, 4, [(11, 900), (9, 700), (5, 400)])],
}[size]
big = size == "full"


def host(role, site, cores):
    hosts.append((pattern.format(len(hosts)), role, site, cores))
    return hosts[-1][0]


for _ in range(3):
    host("near", "origin", 4)
host("publisher", "origin", 8 if size != "crowd" else 4)
if size != "crowd":
    for role, cores in [("far", 4), ("clients", 8 if big else 4), ("stock", 4 if big else 2), ("redirector", 4 if big else 2)]:
        for region in regions:
            host(role, region, cores)
for role, cores, mbit, relays, counts in classes:
    for region, (count, total) in zip(regions, counts):
        for i in range(count):
            name = host(role, region, cores)
            for port in range(8080, 8080 + len(range(i, total, count))):
                kind = "relay" if len(mirrors) % 5 < relays else "leaf"
                mirrors.append(f"http://{name}:{port} {mbit} {mbit / 2:g} {kind} {region}")

with open("hosts.txt", "w") as f:
    f.writelines(" ".join(map(str, h)) + "\n" for h in hosts)
with open("mirrors.txt", "w") as f:
    f.writelines(m + "\n" for m in mirrors)
