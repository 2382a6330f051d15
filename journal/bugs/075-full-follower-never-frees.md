# 75. A follower whose disk fills never frees expired versions

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A follower that had filled its disk, or came back after more than a retention, stayed full and behind for good.

**Cause** Versions expire by entries of the log, and those waited behind the entry or snapshot whose objects didn't fit. The fetch's lease also kept all that
had arrived since it began.

**Fix** The leader's reply to a follower's sync call lists the retained versions, and the follower frees the others (`expireAhead`). It leaves those that a tick
in its own log may expire: it may have counted for that tick without knowing of the commit, and as leader would owe a laggard their objects. A fetch that meets
a full disk gives up its lease.

The last version stays, even once it has expired. It is all that the node can serve, which a full node promises to do, and it holds most of the next. The node
can't tell whether dropping it would help, or whether another program has filled the disk. If the two don't fit, `status` says so, and an empty folder is the
way on.

Freeing that version too was tried. The expected failure then passes, and `TestAFollowerThatIsStuckOnAnEntryFreesWhatHasExpired` fails, since the node serves nothing. It would also free the files that the head
shares with it, and leave a survivor with no version for `recover` to start from. It was taken out.

**Test** `TestAFollowerThatIsStuckOnAnEntryFreesWhatHasExpired`, seen to fail without the fix. The cases full-follower-never-frees and
returning-node-needs-double-disk pass. `TestAFollowerNeedsNoRoomForItsExpiredVersionBesideTheHead` shows what remains.

**Cost** A new field that 0.4.0 ignores; it works once the leader is upgraded. A catch-up that meets a full disk may fetch some objects again.

**For the changelog** An origin node whose disk had filled now frees expired versions and catches up by itself.

## In 0.7.0

The node can tell after all, if the leader says how much it stores. A follower that is full gives up its last version, 30 s after that has expired, if the leader's objects would fit in its place and not beside it.
So one whose disk merely refuses writes, or is too small either way, still serves. `TestAFollowerNeedsNoRoomForItsExpiredVersionBesideTheHead` was the expected failure; its disk now also reports that it has no room.

**Cost** The node serves nothing until it has caught up, and fetches again the files that the head shares. So did the empty folder that we used to advise.
