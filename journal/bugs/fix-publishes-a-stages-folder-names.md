# A fix publishes a stage's folder names

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed** With the staged files excluded, their folders were published empty.

**Cause** The guard knew only of files.

**Fix** It refuses a new folder that has no file and lies above a staged path.

**Test** `cmd/slipway/testdata/embargo_tree.txt`, and the case on the real programs.

**Cost** The folders are named only in a second refusal.
