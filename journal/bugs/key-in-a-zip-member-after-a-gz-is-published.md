# A key in a zip's member after a .gz was published

State: fixed

**Found by** a model that read the search for keys, and packed a key with each stock tool.

**How it showed.** A large member that followed a stored `.gz` or `.zst` was searched only at its start.

**Cause.** Both libraries look for another stream after each, and so took the next member's magic number.

**Fix.** The search uses the readers of the index check, which look without taking. They moved to `decompress`.

**Test.** `TestASecretAtTheEndOfALargeMemberIsRefused`. The case failed before, and passes.
