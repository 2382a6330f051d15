# A mirror's damaged index makes `recover` drop sound files

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** With one bit flipped in the only mirror's index, `recover` said that nobody had the version, though it passed 10 s later. With `--without damaged-files` it dropped sound files.

**Cause.** A server answered that it lacked any object that it couldn't look up, and `recover` takes that as final.

**Fix.** While its index is damaged or being rebuilt, a server leaves such an object out of its answer. `recover` then tries again, and asks about a silent mirror before it drops anything.

**Test.** `TestAServerWithADamagedIndexDeniesNoObject`

**Cost.** Peers back off from such a server, as from one that is down.

An origin node's public port still denies then, since it can't tell what is under embargo. Our first test asked there, and so failed with the fix too.
