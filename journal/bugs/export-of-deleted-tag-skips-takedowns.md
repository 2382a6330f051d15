# An export of a deleted tag skipped takedowns

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed.** Once its tag is deleted, `export --version TAG` exits 5 before obeying orders, so a taken-down file stays in service after every run.

**Cause.** The command looked the tag up before it opened the export.

**Fix.** The export looks it up as a part of its pin, whose failure comes after the orders.

**Test.** `export_deleted_tag.txt`.

**Cost.** None.
