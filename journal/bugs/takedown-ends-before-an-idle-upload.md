# `takedown` gave up on nodes that were about to comply

State: fixed

**Found by** the project's own manual, and by a model that reran the case lone-damage-blocks-takedown.

**How it showed.** After a publisher was killed, or a node restarted, `takedown` returned in 2 s with nodes `pending`. They complied 30 to 65 s later.

**Cause.** An idle upload held compliance up for 30 s on the leader, and 30 s more on a follower, and the command waited only 2 s for those. The case failed only in some runs. It was taken for a regression, but it passed on the same code: if the followers have the killed upload, it waits 30 s for them, which also ends the leader's lease.

**Fix.** While a takedown waits, an idle upload ends after 15 s, so that the leader's and the followers' fit in the command's minute. The command waits for them as for any other erasure.

**Test.** `TestATakedownOutwaitsAnUploadThatWasJustAbandoned`, seen to fail without the fix.

**Cost.** Beside a long upload the command takes its whole minute, though the order is in force at once. A publisher that pauses for 15 s just then uploads again.
