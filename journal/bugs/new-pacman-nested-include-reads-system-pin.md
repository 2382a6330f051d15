# With the repository in an included file, `checkupdates` never sees an update

State: fixed

**Found by** a model's independent test of the recipes. It came with this release's pins for other databases, and 0.4.0 has none.

**How it showed** The recipe's two lines were in a file that `pacman.conf` includes. A refresh into another database exited 0 and read the system's old pin.
Beside it, `--config <(...)` found no repository.

**Cause** The script replaced the list's path only in the top file. And `pacman-conf` drained the pipe.

**Fix** It writes the config out with all that it includes, globs too, and knows the list by its inode, so a symlink to it counts. The copy is private, since an included file may hold a password.
A pipe is copied first.

`pacman-conf` can flatten a config itself, but then nothing says which `Server` lines came from the list, and it fills in defaults that `--root` should move.

**Test** `TestAnotherPacmanDatabaseHasItsOwnPinThroughNestedIncludes` and `TestPacmanTakesItsConfigFromAPipe`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing: no release had this.
