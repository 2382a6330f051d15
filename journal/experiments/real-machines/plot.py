#!/usr/bin/env python3
"""plot.py lag.csv: write an SVG of the share of fast mirrors that serve a publish, by the time since it was due."""
import csv, sys

rows = [r for r in csv.DictReader(open(sys.argv[1])) if r["headline"] == "true"]
x = lambda seconds: 60 + 220 * min(seconds, 2.5)
y = lambda share: 240 - 220 * share
print('<svg xmlns="http://www.w3.org/2000/svg" width="640" height="290" font-family="sans-serif" font-size="13">')
print('<rect width="640" height="290" fill="white"/>')
for i in range(6):
    print(f'<path d="M{x(i / 2)} 20V240M60 {y(i / 5):.0f}H610" stroke="#ddd"/><text x="{x(i / 2)}" y="258" text-anchor="middle">{i / 2:g}</text>')
    print(f'<text x="52" y="{y(i / 5) + 4:.0f}" text-anchor="end">{20 * i}%</text>')
print('<text x="335" y="280" text-anchor="middle">Seconds since the publish was due</text>')
for i, (region, colour) in enumerate([("eu", "#0072b2"), ("us", "#009e73"), ("asia", "#d55e00")]):
    lags = sorted(float(r["lag_s"] or "inf") for r in rows if r["region"] == region)
    points = " ".join(f"{x(lags[(len(lags) - 1) * p // 200]):.1f},{y(p / 200):.1f}" for p in range(201))
    print(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/><text x="75" y="{42 + 18 * i}" fill="{colour}">{region}</text>')
print("</svg>")
