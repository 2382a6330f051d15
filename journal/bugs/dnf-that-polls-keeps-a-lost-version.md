# A dnf that polls keeps a lost version

State: fixed

**Found by** a model's check of a recorded history against the promises, before the release.

**How it showed.** After its version had expired or been lost, a dnf 4 got 410 at every command, for two minutes.

**Cause.** A visit left a lost version once each file that it had read had been asked for again. dnf gives up at the first 410, so it never asked for the second.

**Fix.** By a model. When the version is gone, the visit's first entry point after a pause begins a new visit, as in 0.8.0. So does another that has come three times running.

**Test.** `TestADnfThatPollsLeavesALostVersion`.

**Cost.** At first, a dnf 5 that was at a prompt for its first repository when its version was lost could be mixed. A visit now knows that it has read that repository's signature and not its list, and refuses it: `TestADnfThatWasAtAPromptWhileItsVersionWasLostIsRefused`, seen to fail without that.
