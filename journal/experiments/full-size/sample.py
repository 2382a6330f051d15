#!/usr/bin/env python3
"""sample.py DEVICE: every 50 ms, print what the host's counters have gained.

The columns: ms (on the first line and every 200th, Unix time after an @); ticks of user, system, interrupts, steal, I/O wait and idle;
ms in which some task waited for a core, and for the disk; kB received and sent; segments sent again.
"""
import os, sys, time

files = {}


def read(name):
    try:
        if name not in files:
            files[name] = os.open("/proc/" + name, os.O_RDONLY)
        return os.pread(files[name], 4096, 0)
    except OSError:
        return b""


def counters():
    user, nice, system, idle, iowait, irq, soft, steal = map(int, read("stat").split(None, 9)[1:9])
    stalled = [int((read("pressure/" + what) or b"total=0").split(b"total=")[1].split()[0]) // 1000 for what in ("cpu", "io")]
    link = read("net/dev").split(sys.argv[1].encode() + b":")[1].split(None, 9)
    again = int(read("net/snmp").split(b"Tcp:")[2].split()[11])
    return [int(time.time() * 1000), user + nice, system, irq + soft, steal, iowait, idle, *stalled, int(link[0]) // 1000, int(link[8]) // 1000, again]


last, n = counters(), 0
while True:
    time.sleep(0.05 - time.time() % 0.05)
    now = counters()
    gains = [a - b for a, b in zip(now, last)]
    if n % 200 == 0:
        gains[0] = f"@{now[0]}"
    print(*gains, flush=n % 20 == 0)
    last, n = now, n + 1
