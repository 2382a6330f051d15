# Sockets take a small mirror past 200 MiB

State: open

**Found by** a model's [measurements](../send-cost.md).

**How it showed.** With 2,000 downloads the sockets held up to 121 MB beside the process's 175 MiB, so a container of 200 MiB may kill the mirror.

**Cause.** The kernel lets each socket pass its limit on unsent bytes by one buffer of 64 KiB.

**Fix.** None was tried. Counting that buffer for each connection would admit under 1,000 at the default `memory`, where 2,000 downloads are promised, with socket buffers on top.

**Test.** `TestKnownASmallMirrorsSocketsFitItsMemory` shows the sum, and is expected to fail. The kill itself would need a memory cgroup and 2,000 real downloads.

**Cost.** Give a container that much more than `memory`.
