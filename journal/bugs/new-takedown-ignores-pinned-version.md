# With `SLIPWAY_VERSION` set, `takedown` erases another file than `cat` shows

State: fixed

**Found by** a model's independent test of the command line. 0.4.0 has it.

**How it showed** The admin checked a bad file in a pinned version, and took its path down. The head's mended file was erased for good, and the bad one stayed.

**Cause** `takedown` has a `--version` of its own, and ignored the variable. It also read `--version 0` as the newest, and `010` as 8.

**Fix** With the variable set and no `--version`, it exits 2. Obeying the variable would erase the wrong file for a script that relies on today's default. Its numbers are read as every other command's.

**Test** `slips.txt`, seen to fail without the fix. The tester's script passes.

**Cost** Such a script must give `--version`, or unset the variable.

**For the changelog** `takedown` needs `--version` while `SLIPWAY_VERSION` is set.
