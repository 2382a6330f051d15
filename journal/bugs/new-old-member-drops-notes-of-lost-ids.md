# A member on 0.4.0 drops the notes of lost ids

State: fixed

**Found by** a model's reading of the code, and then shown on the programs.

**How it showed** After a recovery from a mirror, two members were added on 0.4.0, and the recovered node's disk was replaced. With all upgraded again, a job [whose id had been lost](046-id-lands-twice-after-recover.md) landed a second time, and undid its revert.

**Cause** 0.4.0 passes over the notes when it reads a snapshot, so neither its own checks nor its snapshots have them.

**Fix** A snapshot with such notes has the third format, which 0.4.0 refuses.

**Test** `TestRelease040CannotReadASnapshotWithNamelessChanges`, seen to fail without the fix. On the programs, the member on 0.4.0 now stays `joining`, and `status` says why.

**Cost** After a recovery that took versions from servers, no origin node can run 0.4.0. All but the recovered one start on empty folders then anyway.

**For the changelog** After a `recover` that took versions from servers, upgrade each origin node before adding it again.
