# A failed sync stops a server that has no peer from publishing

State: fixed

**Found by** a model's independent test. 0.4.0 has it too.

**How it showed** A thin volume ran out under one publish, and the kernel dropped the unwritten pages. With room again, every publish still exited 1.

**Cause** Each sync fails while the failed pack has entries. The refused tree's seals counted the lost objects, and its nodes could not be read to free them.

**Fix** Finding such a loss calls for one recount, after which the collector frees what no held tree needs.

**Test** `TestWhatAFailedSyncLostHoldsUpNoOtherTree`, seen to fail without the fix. The tester's script publishes after 3 s.

**Cost** One recount. If the lost objects were being moved by compaction, writes still fail until a peer gives them or the server restarts.

**What failed, and wrong guesses** Simply forgetting the lost entries would let a checkpoint delete the pack that compaction had copied them from, with the only good
copies. `TestAFailedSyncOfACompactionLosesNothing` guards against that.

**For the changelog** A server takes publishes again after a sync that failed and lost data which no version needs.
