# A cut pacman database lands behind its symlink

State: fixed

**Found by** a model that looked for cached verdicts which depend on more than their key.

**How it showed.** `core.db.tar.gz` was cut to 40 bytes, and landed if `core.db` led to it.

**Cause.** The layout kept only the first name of a content. For `core.db` a decoder's error was ignored, since any program's file may end in `.db`, and that verdict was cached by content alone.

**Fix.** Each name is an index of its own. What is cached by content says only what the bytes are, and the name is weighed at each check. [A readable index must stay so](emptied-index-is-published.md), and may not be deleted from under its symlink.

**Test.** `TestAnIndexThatCouldBeReadStillCanBe`.
