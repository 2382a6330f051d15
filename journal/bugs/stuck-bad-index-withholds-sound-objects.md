# An index that can't be rebuilt withholds sound objects

State: partly fixed

**Found by** a model that tested the fixes of 0.7.0, and wrote this one.

**How it showed.** A mirror had one bad bit in an index on a read-only disk. `recover`, with the flags that it asked for, kept at most 1 of 900 files. It had kept 772 to 864.

**Cause.** [Our fix](mirrors-bad-index-makes-recover-drop-files.md) ended a whole batch at the first failed lookup.

**Fix.** The batch leaves that object out, and goes on. In two runs `recover` then kept 752 and 795 files. We don't know why that is fewer than before. The first fix stays, since its loss took only one fault.

**Test.** `TestAServerWithADamagedIndexDeniesNoObject`. What remains has only the tester's script.

**Cost.** None.
