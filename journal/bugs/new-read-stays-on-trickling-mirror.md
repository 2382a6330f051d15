# A read stays on a trickling mirror once the other servers have had a short outage

State: fixed

**Found by** a model's check of a record of clients' requests under faults. 0.4.0 has it too.

**How it showed** A listed mirror sent 24 kbit/s, and the origin was restarting as a read began. The read never went back to the origin, and no timeout ended it, since bytes moved.

**Cause** A job never asked a source again that had failed twice, or lacked the object. Its caller tries everyone again when it fails, but it doesn't fail while a request is running.

**Fix** While a job waits on a request that is overdue, it forgets the other sources' failures and refusals every 2 s. Their backoffs still apply.
A mirror's sync is scheduled as before: it has a version, and its caller reviews it.

**Test** `TestAJobBehindATrickleAsksAgainThoseThatFailedIt`, seen to fail without the fix. The tester's script passes.

**Cost** One more small request to each such source every 2 s. A read whose servers are all frozen can take one more idle timeout to fail.

**What failed, and wrong guesses** With no limit, two frozen sources earned each other another chance for ever. So one that has had another chance earns none for others (`TestAJobWhoseSourcesAreAllFrozenStillFails`).
A read can therefore still stay on a source that failed, came back, and only then began to trickle, if the rest fail again after that.

**For the changelog** A read no longer stays on a very slow mirror after the other servers have come back.
