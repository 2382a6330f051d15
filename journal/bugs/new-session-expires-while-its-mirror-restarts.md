# A session ends for good if its mirror restarts after the origin has let the version go

State: fixed

**Found by** a model that read 0.4.0's code as a tester. It was shown on a simulated network only.

**How it showed** Reads gave "expired" with the mirror back, and holding the version.

**Cause** One renewal that met the origin's 410 and a mirror that was down marked the session as expired.

**Fix** That is concluded only once the session's own mirror has said that it lacks the version too. While it is down, a read that needs a server
fails as before.

**Test** `TestASessionOutlastsARestartOfTheOnlyMirrorWithItsVersion`. Seen to fail without the fix.

**Cost** None.

**For the changelog** A session on a slow mirror's version survives that mirror's restart.
