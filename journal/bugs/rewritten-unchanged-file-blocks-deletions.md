# A file that is rewritten unchanged blocks deletions

State: fixed

**Found by** a model that tested [the fix for refills](new-slot-checked-out-before-flip.md), which caused it. No release has it.

**How it showed.** A nightly job put the same key in its tree with `install`, and another filled a flat one by rsync. Each run that deleted a file exited 3.

**Cause.** I took it for a refill if all the unchanged files lay under new names at the top. But a file at the top is its own name, and a rename makes it new.

**Fix.** One of those names must be a folder, which such tools leave alone.

**Test.** `refill_round_token.txt`.

**Cost.** A refill of a flat tree is caught only if it takes a file back to earlier content.
