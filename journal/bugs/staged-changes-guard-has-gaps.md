# A fix can still publish a tree's staged changes

State: open

**Found by** a model that tested stages before their release.

**How it shows** [The guard](fix-publishes-staged-release.md) misses a tree with no record, a dropped stage, and a public file that is edited again after it was staged.

**What to do** Keep a release under embargo in a tree of its own.
