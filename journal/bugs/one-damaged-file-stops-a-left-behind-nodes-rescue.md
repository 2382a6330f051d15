# One damaged file stops a left-behind node's tar

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** One unreadable file, even an old one, left no tar, and advice that nobody could follow.

**Cause.** `dropped.History.Save` gives up at the first unreadable object.

**Fix.** By a model. The tar leaves the file out, and a `.damaged` list names it. A damaged listing is fetched from the recovered node. A mirror skips files too, and tries once more before it frees the version.
A node saves again at each start, so no tar replaces one that may have a file which has rotted since.

That left a damaged listing, which the recovery never had, still stopping the tar.

**Test.** `TestANodeThatWasLeftBehindSavesAllButItsDamagedFile`, seen to fail without the fix.

**Cost.** Each file is read twice.

## In 0.8.0

The recovered origin [fetches the versions](../recovery-watch.md#the-returning-stage), less any damaged file or listing, and takes the rest from another node (`TestAnOldNodeGivesAllButItsDamageAndAnotherTheRest`).
A mirror with no key or no address still writes a tar. That goes on past a damaged listing, and `.damaged` names its folder, with a slash.
The paths that the listing hid are taken from the newest missed version that can tell what they hold, so the mirror now keeps all of those until the tar is written. None is listed as deleted for being hidden.
Only a change whose sole record was that listing is lost: its bytes may be sound, but nothing has its name. `TestAMirrorSavesAllThatIsSoundOfWhatARecoveryMissed` fails without the fix.
