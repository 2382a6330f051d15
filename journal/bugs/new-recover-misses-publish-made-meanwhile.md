# `recover` drops a publish that was acknowledged while it ran

State: fixed

**Found by** a model's independent test in the last round. 0.4.0 has it too.

**How it showed** A node that had been given up was back for a moment while `recover` fetched. With the running survivor it acknowledged a publish. `recover` exited 0 without it, though the survivor and a mirror had it.

**Cause** Before signing, `recover` asked only whether a node had a quorum at that moment.

**Fix** It then also reads the survivors' logs again, and asks every server that had answered. It refuses if a log has grown or can't be read, or if there is a later version, key list or takedown. A second run takes those.

**Test** `TestARecoveryDoesNotDropWhatWasAcknowledgedWhileItRan`, seen to fail without the fix. The tester's script passes.

**Cost** One more round of requests. A survivor that stops meanwhile must be brought back or given up. What a returning node acknowledges between that round and the fence is still lost, as in [22](022-left-behind-nodes.md).
The round leaves out versions above `--up-to`, and with it orders that `--drop-takedown others` would drop, or a thief could hold a recovery off for ever.

**For the changelog** `recover` no longer drops a publish or takedown that the old nodes acknowledged while it was fetching.
