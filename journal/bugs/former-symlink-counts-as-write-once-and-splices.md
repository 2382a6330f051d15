# A former symlink counts as write-once, and splices a download

State: fixed

**Found by** a model that read the review of new patterns.

**How it showed.** `current` was a symlink and became a folder. After that version had expired, `*.iso` was declared, and a resume of `current/net.iso` exited 0 with a part of each image.

**Cause.** The review looked only at the audit log's paths that match, and `current` doesn't. Only a symlink in a retained version left a doubt.

**Fix.** The review counts every path. A folder of the head with a change that no retained version explains is doubted, with all beneath it. A name that is no folder today could become one later, so up to 2,000 of those are doubted too.

**Test.** `TestNoNameWhosePastHasExpiredIsWriteOnce`.

**Cost.** While it runs, the review keeps about 25 bytes for each path in the log, and the names that occur twice. A folder that was deleted and made again in expired versions looks like a former symlink, so its files aren't resumed blindly.

**What failed, and wrong guesses.** The log has no kinds, so any deleted file may have been a symlink to a folder. Doubting them all would doubt a whole pool. I tried on paper to tell a folder by the children in its act: that can't tell `mkdir, rm, mkdir` from `mkdir, ln -s, mkdir`. So the 2,000 are chosen by a guess, names with no extension first, which can only add safety.
