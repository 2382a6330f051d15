# Failed rotate costs every tag

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** After a `rotate` that never reached the origin, a recovery from a current mirror deleted every tag and suspended every mirror.

**Cause** The unanswered rotation made the key in use count as retired.

**Fix** A rotation that got no answer, and that no log or server has, casts no doubt on the key before it. Tags that only a retired key signed are asked about.

**Test** `TestWhichTagsAreKept`.

**Cost** If that rotation answered a theft, the admin must say `--stolen`.
