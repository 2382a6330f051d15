# A job that is run again reverts somebody else's version

State: fixed

**Found by** a model that ran `revert --of-id` twice.

**How it showed.** A job reverted its own version, and a maintainer reverted that. The job's rerun then undid the maintainer's version.

**Cause.** A state folder that had seen a revert through took the same revert for a wish to make it anew. That suits a person who types a number, not a job that names its id.

**Fix.** `--of-id` never gets that allowance, so the origin's guard refuses the repeat.

**Test.** `TestAJobThatRevertsItsIDAgainSparesALaterVersion`, seen to fail without the fix.

**Cost.** None.
