# 47. After `recover`, the record blames the wrong publisher

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A mirror had skipped a version, and its changes were recorded as the next publisher's.

**Cause** An adopted root was compared with the version kept before it, whether or not that was its parent.

**Fix** If it isn't, the act says `(paths unknown)`. Also, the adopted roots must now chain: of two histories only the newest root's is taken, and the fork is
reported.

**Test** `TestTheRecordBlamesNobodyForAVersionThatARecoveryMissed`, `TestARecoveryAdoptsOneHistory`. Seen to fail with the fix taken out. The case
record-blames-wrong-publisher-after-recover passes.

**Cost** None.

**For the changelog** After a recovery with 0.4.0, an act that follows a gap in the version numbers may list other people's paths. New recoveries mark it
`(paths unknown)`.
