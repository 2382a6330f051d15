# After a recovery, a new `--id` can never repeat a change of the versions taken from mirrors

State: open

**Found by** a model's independent test of this round's fixes. It came with [the fix for ids that a recovery loses](046-id-lands-twice-after-recover.md); 0.4.0 publishes it.

**How it showed** A version that `recover` took from a mirror had deleted a path. Once the path is back, a job with a new `--id` that deletes it exits 3, however much later,
and whatever its `--base`. So does one that puts back a file as such a version had it. Nothing is lost, and the same publish lands without `--id`, as the error says.

**Cause** The ids of those versions are lost, so the origin can't tell a new job from an old one that runs again. It refuses both.

**Fix** None. Three ways were weighed, and not built, since each lets a used id land twice, which is worse:

- Let a `--base` from after the recovery through. The manual's loop pins a fresh base on each run, so an old job that runs again has one too.
- Let the digests age. A used id is refused for good, not only for 20,000 decisions.
- Match a deletion only if it removes the same bytes. The old job would then delete a file that somebody has published since.

**Test** `TestKnownANewIDMayDeleteAPathThatARecoverySawDeleted` is an expected failure.

**Cost** Such a job must run without `--id`.

**For the changelog** After a recovery from mirrors, a publish that repeats a change of the versions taken from them exits 3 even with a new `--id`. Run it without `--id`.
