# A restore orphans every key that was granted after the backup

State: fixed

**Found by** a model that tried 0.5.0 as a release engineer would.

**How it showed** After `recover` from a mirror the content was back, but no key was. Each volunteer had to install a new secret, and until then no mirror was listed.
An origin that started on a backup from before a revocation let the key in again, unless it had also lost a version or an order.

**Cause** Grants and revocations were only in the origin's log.

**Fix** [The checkpoint](../checkpoint.md) has them, by their keys' hashes, and every mirror keeps it. `recover` restores them, and the running origin takes those of a later
checkpoint that turns up. An origin that is shown a checkpoint which it lacks stops publishing.

**Test** `TestAGrantReachesEveryMirrorAtOnce`, `TestAGrantFromACheckpointActsLikeAnyOther`, `TestAnOriginThatHasLostOnlyARevocationStopsPublishing`
and `TestACheckpointThatTurnsUpAfterARecoveryComesIntoForce`.

**Cost** 600 bytes a publish for each mirror, and up to 1 MB once. Grants' names and prefixes are now public.
