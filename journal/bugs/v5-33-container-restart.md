# 33. A container's restart counts as a reboot

State: fixed in the manual

**Found by** a model's reading of 0.5.0's assumptions.

**How it showed** Beside a dead node, restarting another's container stopped publishing until a vouch. Nothing was lost.

**Cause** The mark is in `/dev/shm`, which is new at each start of a container, and the manual didn't say so.

**Fix** It says to mount the host's `/dev/shm`. That works for any user, where a host folder that the runtime makes after a reboot would be root's.

With nothing mounted, the only place that outlasts the container is the data volume. A mark there would be rolled back with the log, so we didn't put one there.

**Test** `TestAContainerWithTheHostsSharedMemoryRestartsBesideADeadNode`, with mount namespaces and a new host name at each start. No container runtime was tried.
