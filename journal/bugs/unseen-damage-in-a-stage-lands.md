# A staged file lands though it has rotted unseen

State: open

**Found by** a model that tested stages before their release.

**How it shows** A landing refuses only [damage that something has found](damaged-staged-file-lands.md), since it reads no content.

**What to do** Read an old stage with `get --stage` before landing it.
