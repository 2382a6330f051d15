# 42. `revert --run` drops what it writes to an ignored path

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A new signature was left out, because the published ignore file named it.

**Cause** The temporary copy was scanned under its ignore files.

**Fix** It is scanned with no rules.

**Test** `ignored.txt`, which was seen to fail without the fix at an earlier step. The case revert-run-drops-ignored passes.

**Cost** None.

**For the changelog** All that `revert --run` leaves in its copy is now published, so its command must remove its own scratch files.
