# `wget -m` gets new sums and an old listing

State: fixed

**Found by** a model that compared copying tools on three builds, before the release. It was a regression from 0.8.0.

**How it showed.** A second copy exited 0 with a `SHA256SUMS` that listed a file which it lacked.

**Cause.** A listing was given from the stale visit, and could never move it. The sums then did.

**Fix.** By a model. No copy lists a folder twice. So when wget or rclone does that after 3 s of silence, with no answer owed, a new visit begins. A visit keeps the first 32 folders.

**Test.** `TestEachCopyOfAFolderHasTheNewestVersion`, seen to fail without the fix, and the case.

**Cost.** A second copy at the same address can move the first in mid-run, as any shared visit may.

**What was weighed.** Giving every listing from the newest version would have rclone fetch new packages beside the old index.
