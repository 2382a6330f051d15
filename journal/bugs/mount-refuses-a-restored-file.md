# A mount refused a file that had just been restored

State: fixed

**Found by** `slipway-lab faults --seed 1 --for 12s` in `.ci/run`, once, on 5dd2e987.

**How it showed.** A mount with one `--mirror` gave EACCES for the old path of a file, 1 s after it was published again. That mirror had just restarted on a wiped store, and another file gave EIO 4 ms earlier. It repeats every time if the wiped mirror has `--download-limit 8kbit`.

**Cause.** The client blamed a lifted order whenever any server lacked an old entry's bytes, even one that lacked the whole version. A cache made the same mistake, and gave 451.

**Fix.** A lifted order is blamed only if a server that has just given the version's root then refuses the bytes. A failed fetch already asked for that root, so there is no new request. An order in force needs no such proof.

**Test.** `TestOnlyAServerThatHoldsTheVersionShowsThatALiftedFileIsErased` and `TestAWipedSourceDoesNotMakeARestoredFileLookErased`, both seen to fail without the fix. A real mount gave EACCES before and EIO after.

**Cost.** While no server in reach holds the version, a file that is still erased after a lift is called unavailable, not taken down.
