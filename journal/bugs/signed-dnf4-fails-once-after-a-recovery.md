# A dnf 4 that checks signatures fails once after a recovery

State: open; 0.8.0 passes

**Found by** a model that followed an earlier tester's lead.

**How it showed.** It had refreshed within two minutes, on a version that a recovery then lost. Its next command got 410, and the one after that succeeded.

**Cause.** A refresh that finds nothing new reads each signature and no list. So does a dnf 5 that is asking about a key, and then asks for that entry point again. That one [must be refused](dnf-that-polls-keeps-a-lost-version.md), since it keeps its other repositories from the lost version.

**Why it stays.** The two send [the same requests](dnf5-with-signed-repositories-stays-stale.md), and both call themselves `libdnf`. One failed command, which says to run it again, is better than a mixed one.

**Test.** `TestKnownASignedDnfsFirstCommandAfterARecoverySucceeds` is expected to fail.
