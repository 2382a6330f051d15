# A refusal's advice leaves an index that names a deleted package

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** After a checkout, a user deleted a colleague's new package and made the index again. The refusal named only the index, and discarding that kept the deletion.

**Cause.** The guard against a return to older content didn't name the deletions beside it.

**Fix.** It names them too, and gives `--allow-undo` first. It still refuses: that edit can't be told from a refill.

**Test.** `fresh_folder.txt`.

**Cost.** None.
