# A revert of one folder stops another folder's job

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** After `revert --to N --prefix b`, a job that repeated a change in `a` was told that it "was reverted".

**Cause.** A revert marked every request that it spanned, whatever its folder.

**Fix.** Each request keeps the folders in which it was reverted, and is refused only if it changes one.

**Test.** `rerun.txt`.

**Cost.** A field in the log's entry.
