# Adoption dates stale hard link

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** `--adopt` of a hard-linked copy gives a stale file its successor's time while it is served, so a downstream `rsync -a` that ran meanwhile keeps an old index beside new packages, with exit 0 at every later run.

**Cause** internal/read/export/adopt.go, lend, gives stable/index the published time in place. The served testing/index then shows its old bytes with the size and time that its new bytes will have. lend guards against this for symlinks (behindStale), and not for hard links.

**Fix** By a model. A file whose names get different bytes is copied, not linked.

**Test** `TestAdoptionGivesNoNewTimeToAStaleHardLink`, which fails on 0.6.0.
