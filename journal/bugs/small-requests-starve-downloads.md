# A flood of small requests starves a crowd's downloads

State: partly fixed (small requests still go first)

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

**What is left** Small requests still go first. With no pipelining, these downloads keep 150 to 190 MB/s where they kept 480 before the gate, and the small requests get four to eight times as many answers.
`TestKnownSmallRequestsQueueForTheCPUAsDownloadsDo` shows the cause, and not those rates.
