# Sockets take a small mirror past 200 MiB

State: partly fixed (a crowd fits on average, but not if all of its sockets are full; bytes in flight still come on top)

**Found by** a model's [measurements](../send-cost.md).

**How it showed.** With 2,000 downloads the sockets held up to 121 MB beside the process's 175 MiB, so a container of 200 MiB may kill the mirror.

**Cause.** The kernel lets each socket pass its limit on unsent bytes by one buffer of 64 KiB.

**Fix.** Once that would pass the sockets' part of `memory`, which is at about 1,000 downloads by default, a download waits until its socket has sent nearly everything, and then writes only its ration.

[The script](../experiments/uplink-shares/sockets) has 2,000 downloads at 120 kB/s each, for 14 s, on loopback with packets of 1,500 bytes. The builds took two turns each on a busy machine.

| | Sockets once settled, MiB | With the process's own memory, at the worst | CPU a GB, s |
|---|---|---|---|
| Before | 93 to 102 | 221, 237 | 3.43, 3.38 |
| A ration of its part | 29 to 34 | 174, 176 | 4.79, 5.07 |
| **One and a half times that** | 33 to 39 | 163, 173 | 4.16, 4.31 |

A socket is on average under two thirds full, so the larger ration keeps to the 40 MiB that they are allowed.

**Not built.** Counting 64 KiB for each connection would admit under 1,000, where 2,000 are promised. Lowering the heap's limit as sockets fill would leave a crowd no room for garbage.

**Cost.** A quarter more CPU for each byte in such a crowd. That is any server with over two fifths of its connections downloading, so the figures for 19,000 downloads in 2 GB will be worse too; they weren't measured again. More `memory` avoids it.

**What remains.** The first few hundred of a sudden crowd fill their sockets before it is one: 77 MiB for some seconds, while the process was still small. Bytes in flight, the link's rate times the round trip, can't be limited without limiting the rate. No memory cgroup was tried.

**Test.** `TestACrowdsSocketsFitTheirMemory` in `internal/serve/uplink` reads what a real socket holds. Without the fix that makes 124 MiB for 2,000.
With it a full socket holds 29 kB, which makes 56 MiB if all are full at once. `TestKnownACrowdsSocketsFitTheirMemoryWhenAllAreFull` shows that.
