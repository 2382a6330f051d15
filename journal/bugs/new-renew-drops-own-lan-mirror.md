# `pin --renew` drops a site's own mirror from its list

State: fixed

**Found by** a model's independent test of the readers. It came with commit 275f901.

**How it showed** A list that named a mirror at a private address was rewritten to public servers before every download.

**Cause** The list's servers were held to the rule on addresses, as if a mirror had chosen them.

**Fix** They are trusted as `--mirror`'s are. The tool is about to ask them anyway.

**Test** `TestCheckHeldAsksALocalMirrorThatTheCallerLists`. Seen to fail without the fix. The tester's case passes.

**Cost** None.
