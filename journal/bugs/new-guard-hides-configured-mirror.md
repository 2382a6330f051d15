# The origin doesn't ask a mirror at an address in its own config

State: fixed

**Found by** a model's reading of the code, and then shown by a test.

**How it showed** A node on an old disk gave out a version number again, though the mirror that its config named had that version. The mirror's address was narrower than the origin's.
`recover` counted the same mirror as silent.

**Cause** The rule for addresses that mirrors choose was applied to one that the admin chose.

**Fix** As for [readers](new-own-lan-mirror-refused.md), a literal address in `mirrors` is trusted: by a node that looks for lost versions or takedowns, and by `recover`.
A name is still judged, since `repo refresh` writes names that their mirrors can repoint.

**Test** `TestAMirrorAtAnAddressInTheConfigIsAskedWhereverItIs`, seen to fail in both ways without the fix.

**Cost** None.

**For the changelog** None: no release had it.
