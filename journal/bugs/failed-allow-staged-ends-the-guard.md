# A failed --allow-staged ends the guard

State: fixed

**Found by** a model that tested the leads that others had left.

**How it showed** After such a publish exited 3, the next plain one published the release.

**Cause** The paths left the saved list before the request was sent.

**Fix** They stay until a version has them, or the record moves on.

**Test** `cmd/slipway/testdata/embargo_tree.txt`, and the case on the real programs.

**Cost** A folder with no record that publishes an edit of a staged file needs the flag for that path each time.
