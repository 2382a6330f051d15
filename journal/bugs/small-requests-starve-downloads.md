# A flood of small requests starves a crowd's downloads

State: partly fixed (not for a flood that connects anew for each request)

**Found by** a model, on the real programs.

**How it showed** A mirror on one core had 1,200 downloads, and 300 connections that each pipelined 50 requests for a small file. A download then went up to 12 s without a byte, in a run of 13.

**Cause** [The gate](../send-cost.md#what-was-kept) let 64 writes through for each visit to the poller, however long that took. Short responses don't queue there, and made a visit last about a second. So the wait grew with the crowd.

Reading the code showed a second fault. A wait of over 5 s at the gate used up the write's deadline, and counted as the client's silence. A full HTTPS mirror would then cut a sound download.

**The fix** A batch has a turn for each millisecond that a core spent on the last visit, and no more than there are readers. The deadline is set again after the wait.

| Two runs each, on a busy machine | Downloads, MB/s | Longest wait, s | Without the flood, MB/s |
|---|---|---|---|
| Before | 24, 35 | 9.5, 12.4 | 575, 733 |
| After | 119, 90 | 4.1, 5.0 | 614, 686 |

The tests are `TestDownloadsEarnTurnsWhileOtherWorkHasTheCPU` and `TestAWaitAtTheGateIsNotTakenForAStalledClient`.

**What that left** Small requests still went first. With no pipelining, these downloads kept 150 to 190 MB/s where they kept 480 before the gate, and the small requests got four to eight times as many answers.

**The second fix** In a crowd, a connection queues at the gate for every eighth request of a run. A pause of a second ends the run, so a lone small request still goes first. Queueing them all would make each wait a whole round of the downloads.

| [One run each](../experiments/uplink-shares/flood), on a busy machine | Downloads, MB/s | The flood, requests a second | A lone request, s |
|---|---|---|---|
| 50 at a time: before | 197 | 16,300 | 0.6 to 1.4 |
| After | 556 | 7,700 | 0.01 to 0.04 |
| One at a time: before | 350 | 8,800 | 0.04 to 0.10 |
| After | 517 | 5,000 | 0.02 |

The test is `TestOnlyARunOfSmallRequestsQueuesForTheCPU`. A proxy's connections are runs, so behind one every eighth small request waits while the CPU is full. A flood that connects anew for each request doesn't queue, as `TestKnownARunOfSmallRequestsOnNewConnectionsQueuesForTheCPU` shows. What that costs the downloads wasn't measured.
