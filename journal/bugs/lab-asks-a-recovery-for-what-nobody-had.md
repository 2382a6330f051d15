# The fault runner asks a recovery for what nobody had

State: fixed

**Found by** a model, in one of about ten runs of `slipway-lab faults --stages --drill backup-folder`, which CI runs. That run had [late kills](../experiments/late-kills.txt), but neither fault needs a kill.

**How it showed.** The judge reported a broken embargo and a deleted tag. The product was right both times.

- An addition to a spreading stage was saved just before the origin was lost, and so was public. Its retry got a revision of the recovered stage, which no longer spreads. The judge went by that number alone.
- Version 56 was tagged half a second before the loss. It was newer than the backup, no mirror had offered it, and those that keep tags had not yet fetched it. `recover` stopped and named it, as the manual says. The judge wanted every tag that was older than a surviving version.

**Fix.** A recovery ends the spreading only of additions that began after the loss. A tag may go only if `recover` reported that, the backup is older than its version, and no mirror had offered that version or given it by a tag.

**Test.** `TestARecoveryEndsTheSpreadingOfLaterAdditions` and `TestARecoveryMayLoseATagWhoseVersionNoSurvivorHas`, each seen to fail before. The run's history, with the tag that `recover` had reported, now passes.

**Cost.** The judge samples what mirrors offer, so it could excuse a tag whose version a mirror held unseen.
