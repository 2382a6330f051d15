#!/usr/bin/env python3
"""layout.py HOST-PATTERN EU,US,ASIA [LONE]: deal the Internet fleet out to numbered hosts.

Writes hosts.txt (name, role, site, cores) and mirrors.txt. Each region has its hosts divided by its number. With 1,1,1 there are 600 mirrors on 256 hosts.
With LONE, each region has so many 10 Mbit/s mirrors, on hosts of their own.
"""
import sys

pattern, divisors = sys.argv[1], [int(d) for d in sys.argv[2].split(",")]
regions = ["eu", "us", "asia"]
tens = ("ten", 1, 1, 10, 0, [int(sys.argv[3]) * d for d in divisors]) if sys.argv[3:] else ("ten", 1, 10, 10, 0, (7, 5, 3))
hosts, mirrors = [], []


def host(role, site, cores):
    hosts.append((pattern.format(len(hosts)), role, site, cores))
    return hosts[-1][0]


for _ in range(3):
    host("near", "origin", 4)
host("publisher", "origin", 8)
for region in regions:
    host("far", region, 4)
for region in regions:
    for _ in range(2):
        host("clients", region, 8)
# role, cores, mirrors on a host, Mbit/s, relays in five, hosts in each region
for role, cores, each, mbit, relays, counts in [
    ("gigabit", 2, 1, 1000, 5, (54, 42, 24)),
    ("gigabit", 2, 2, 1000, 0, (7, 5, 3)),
    ("hundred", 3, 3, 100, 4, (40, 32, 18)),
    tens,
    ("one", 1, 10, 1, 0, (1, 1, 1)),
]:
    for region, count, divisor in zip(regions, counts, divisors):
        for _ in range(round(count / divisor)):
            name = host(role, region, cores)
            for port in range(8080, 8080 + each):
                kind = "relay" if len(mirrors) % 5 < relays else "leaf"
                mirrors.append(f"http://{name}:{port} {mbit} {mbit / 2:g} {kind} {region}")

with open("hosts.txt", "w") as f:
    f.writelines(" ".join(map(str, h)) + "\n" for h in hosts)
with open("mirrors.txt", "w") as f:
    f.writelines(m + "\n" for m in mirrors)
