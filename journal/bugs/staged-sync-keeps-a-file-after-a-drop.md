# A staged `--sync` kept a file after a drop

State: fixed

**Found by** a model that tested the recent fixes. Another model fixed it.

**How it showed.** One key staged a file's deletion, and another a `--sync` that lacked it too. After `stage drop --revoked`, the landing exited 0 and left the file.

**Cause.** The sync was judged on a preview without the file, and so didn't name it. The landing skipped the sync's folder, since the head had not changed there.

**Fix.** Once any revision has landed or been dropped, the landing compares the whole folder with the sync. It exits 3, and staging the sync again deletes the file.

**Test.** The script `staged_sync_after_drop`.

**Cost.** Such a landing lists the folder, as it already did when the head had changed there.
