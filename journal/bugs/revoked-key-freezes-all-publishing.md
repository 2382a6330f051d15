# A narrow key froze all publishing

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** An add-only key held to contrib sends one file with costly --depends; after seven missed turns it reserves the whole tree, and every publish waits for its next check (10 s for 630 entries; a request holds 600,000), even after `revoke` returns.

**Cause.** After seven missed turns any request reserved the whole tree, for as long as it took to judge.

**Fix.** A reservation beyond the key's prefixes lapses after 2 s, plus 20 µs for each change, and the call ends with its key. A budget on `--depends` would have missed the other rules that follow symlinks. Reserving nothing outside the prefixes would starve a narrow key's large publish, which needs the head's stamp to stand still.

**Test.** `TestAReservationBeyondAKeysFoldersLapses`. In the case, the longest wait is now 2.1 s.

**Cost.** A narrow key's request that takes longer than that lands only once others pause.
