# A thief's early version makes `recover --stolen` delete every tag

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A thief signed another version 1, which halted the origin. `recover --stolen --up-to 3` took it for a fork, withdrew every number and deleted every tag, with no question.

**Cause.** The version that halted the origin counted as a fork even when the key was known to be stolen, and tags above a fork weren't asked about.

**Fix.** `recover` asks before it deletes such tags. With `--stolen` the halt is no evidence, so wiping the mirrors that took the thief's version keeps all tags, as the question says. Ignoring the thief's root while a mirror still has it was weighed and left: the number would stay valid with two contents.

**Test.** `TestAThiefsEarlyVersionNeitherEndsTagsNorIsAdopted`.

**Cost.** To keep the tags, the admin must have those mirrors stopped or wiped.
