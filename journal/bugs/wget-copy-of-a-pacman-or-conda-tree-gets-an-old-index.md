# A second `wget -r` of a pacman or conda tree gets the old index

State: fixed, and in no release

**Found by** a model that tested the stock tools, before the release. It was a regression from 0.8.0.

**How it showed.** Within two minutes of a first copy, it exited 0 with the new packages and the old `core.db` or `repodata.json`.

**Cause and fix.** [As for rpm](wget-copy-of-an-rpm-repository-gets-an-old-repomd.md): its listings and its indexes had a visit each, and only the first was ended.

**Test.** `TestEachCopyOfARepositoryHasTheNewIndex`, seen to fail without the fix, and the case.
