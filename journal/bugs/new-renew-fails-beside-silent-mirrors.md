# `pin --renew` keeps an expired list whose mirrors are silent

State: fixed

**Found by** a model's independent test of the readers. It came with the bound on `--renew`'s time.

**How it showed** With the recipes' `--timeout 3s`, every renewal ran out of time, though the origin answered 410.

**Cause** The check had 1.5 s, and the origin was in the third wave, which starts after 2 s.

**Fix** The second wave is all the rest of the list.

**Test** `TestCheckHeldSoonReachesTheOriginPastSilentMirrors`. Seen to fail without the fix. The tester's case passes.

**Cost** When the list's first server fails, the origin is asked for a root along with the other mirrors.
