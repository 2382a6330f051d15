#!/usr/bin/env python3
"""Pool the histograms of one system into a lag.csv for `slipway-lab plot`.

Usage: pool.py NAME < histograms.txt. Each bin's samples are spread evenly over it.
"""
import sys

print("headline,lag_s")
for name, histogram in map(str.split, sys.stdin):
    if name == sys.argv[1]:
        first, counts = histogram[1:].split(":")
        for n, count in enumerate(counts.split(","), int(first)):
            for i in range(int(count or 0)):
                print(f"true,{1.03 ** (n - (i + 0.5) / int(count)):.2f}")
