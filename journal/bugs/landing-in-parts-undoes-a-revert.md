# Landing a stage in parts undoes a revert

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A staged fix was published and reverted. The whole stage conflicted, but it landed in two parts.

**Cause.** The remaining revisions took each landing's stamp as the latest that a path might have, whether or not that landing wrote the path.

**Fix.** For a path that rests on a revision which has ended, the audit log says whether any version but this stage's own landing has changed it since. See [the design](../accepted-versions.md).

**Test.** `TestLandingsIDsAndEmbargoesAgainstAModel`, which fails on 0.8.0.

**Cost.** After a partial landing or a drop, a landing keeps a hash of each path that has changed since its first revision, at about 50 bytes. A tester timed 0.5 to 0.7 s for such a landing after a version of 300,000 paths, against 0.05.
