# A second recovery ignores late checkpoints

State: fixed

**Found by** a model's independent test of recovery, on the real programs.

**How it showed** `recover --backup` ran twice while the one mirror with a revocation and two takedowns was down. When that mirror came back, it fetched a taken-down file again
and served it, its own key was refused, and the revoked key, once resumed, published. A `recover` that is killed late and run again is also two recoveries.

**Cause** The origin heeded only the key list before its own. After a second recovery, or `--abandon-list`, that key may never have signed anything.

**Fix** The plan names the first list to heed, and the origin heeds all from there. Each recovery's record in the checkpoint has that number, so the next carries it on from a log,
a backup or a mirror, unless a theft, a rotation or a week has come between.

**Test** `TestALateCheckpointOutlastsFurtherRecoveries`, seen to fail without the fix.

**What is left** A recovery of which only `repo.toml` or the state folder knows may have been told of a theft, so the keys before it aren't heeded.
Only a log knows which names the admin revoked between the two. Without one, a late checkpoint can bring in another mirror's key of such a name.

**For the changelog** Nothing: it was never released.
