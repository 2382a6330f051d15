# One dead source withholds `/latest`

State: fixed

**Found by** a model that tested our fixes, before any release.

**How it showed.** A rebooted mirror withheld `/latest` while one of its three origin nodes was down.

**Cause.** [Our fix](restored-mirror-believes-a-stale-peer.md) needed `/latest` from every fixed source.

**Fix.** A head that a quorum confirms is enough. Otherwise each source must answer, and one must be out of doubt.

**Test.** `TestARestoredMirrorBelievesNoServerThatIsBehindToo` in `internal/mirror`.

**Cost.** If a mirror and one of its sources are both restored, and its other sources are behind, `/latest` can still go back.
