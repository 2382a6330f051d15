# One damaged file stops a left-behind node's tar

State: partly fixed

**Found by** a model that tested this release's fixes.

**How it showed.** One unreadable file, even an old one, left no tar, and advice that nobody could follow.

**Cause.** `dropped.History.Save` gives up at the first unreadable object.

**Fix.** By a model. The tar leaves the file out, and a `.damaged` list names it. A damaged listing is fetched from the recovered node. A mirror skips files too, and tries once more before it frees the version.
A node saves again at each start, so no tar replaces one that may have a file which has rotted since.

**What remains.** A damaged listing that the recovery never had still stops the tar. The node then says to keep its folder, and a mirror keeps the version. `TestKnownANodeThatWasLeftBehindSavesAllButADamagedFolder` shows it.

**Test.** `TestANodeThatWasLeftBehindSavesAllButItsDamagedFile`, seen to fail without the fix.

**Cost.** Each file is read twice.

## In 0.8.0

The recovered origin [fetches the versions](../recovery-watch.md#the-returning-stage), less any damaged file or listing, and takes the rest from another node (`TestAnOldNodeGivesAllButItsDamageAndAnotherTheRest`).
A mirror with no key or no address still writes a tar. A damaged listing stops that, and the mirror then keeps the version.
