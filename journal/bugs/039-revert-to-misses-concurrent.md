# 39. `revert --to` misses a change that lands meanwhile

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A package was deleted while `--run` signed, and the revert's index named it.

**Cause** The revert sent a difference from one head, and the origin compared only those paths.

**Fix** The request's `expect` names the prefix's folder in that head, so any change there is a conflict.

**Test** `TestRevertingToAVersionMissesNoPublish`. Seen to fail without the fix. The case revert-to-misses-concurrent passes.

**Cost** A slow `revert --to` on a busy prefix needs publishing paused. It needs an upgraded origin.

**For the changelog** `revert --to` exits 3 if anything is published under its prefix while it runs. That needs the origin upgraded.
