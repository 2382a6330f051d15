# A mount refuses a file that has just been restored

State: open

**Found by** `slipway-lab faults --seed 1 --for 12s` in `.ci/run`, once, on 5dd2e987.

**How it showed.** A mount with one `--mirror` gave EACCES for the old path of a file, 1 s after it was published again. That mirror had just restarted on a wiped store, and another file gave EIO 4 ms earlier.

**Cause.** By the code, `Takedowns.Explain` blames a lifted order whenever no server gives an old entry's bytes, even if the server lacks the whole version.

**Fix.** None yet. To try: blame it only if a server that holds the version refuses.

**Test.** None. `TestCommands/faults` can fail for it.

**Cost.** None.
