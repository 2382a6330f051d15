# The patch of a given-up version survives a takedown

State: fixed

**Found by** a model's independent test of the operator's commands.

**How it showed** Version 3 put a bad file's bytes over another file. After `recover --up-to 2` and a takedown, a mirror had complied, and still gave those bytes in its patch to version 3.

**Cause** An order covered the versions that added the file, and [those below them](new-older-patches-survive-takedown.md). The origin can't search a later one that it has given up or expired, and a mirror may keep it.

**Fix** An order also lists the head, and covers every patch up to its last version.

**Test** `TestAnOrderCoversThePatchOfAVersionThatARecoveryGaveUp`, seen to fail without the fix. The tester's script passes.

**Cost** A takedown deletes all the patches so far, so a mirror that is behind at that moment fetches whole objects. The order's format is the same. A mirror on 0.4.0 still deletes only the patches that an order lists,
and an order that 0.4.0 gave doesn't list the head.

**For the changelog** A takedown now erases all earlier patches, since those of versions that the origin no longer has may hold the file.
