# A failed refresh leaves pacman's pin ahead of its database

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed.** After a `pacman -Sy` that met the lock, `pacman -S` got 404 for a retained package. With an expired pin, only the first install said why it failed.

**Cause.** The wrapper saves the pin and then becomes pacman, so it never learns the outcome.

**Fix.** By a model. As for apt, earlier pins are kept. An install uses the one whose version has the database that pacman holds, by its hash, and says what to run each time that none has. Undoing the pin after a failure was rejected: a kill skips that, and `-Syu` may fail after a good refresh.

**Test.** `TestPacmanInstallsFromItsDatabasesVersionAfterAFailedRefresh` and `TestPacmanSaysEachTimeThatItsDatabaseHasExpired`, seen to fail on 0.6.0.

**What the first fix missed.** Trying it on a whole machine showed two faults. Another user's `pacman -Sp` still printed the wrong version's URL, and with no server up a command waited out its timeout twice, 6.5 s for 3.3. `TestPacmanPrintsAnyUserTheURLsOfItsDatabase` and `TestPacmanWaitsOnceWhenOffline` were seen to fail before those were mended.

**Cost.** Each `-S`, `-U` or `-Fy` hashes each source's database and makes one more lookup. After an expiry a changed package still ends in pacman's 404, beneath that message: the wrapper can't know which packages pacman will ask for.
