# `recover` doesn't ask the mirror whose versions `rotate` cut off

State: fixed

**Found by** a model's independent test of the operator's tools. It is what [the check for such versions](new-rotate-on-backup-hides-lost-versions.md) left.

**How it showed** `rotate` was run on a backup. A mirror with three later versions returned, and 45 s later `recover` exited 0 and named no loss. The mirror then gave 410 for the last copies.

**Cause** A mirror with such a head fails the outside check, and leaves the signed list. So `recover` missed just the mirrors that `--without retired-versions` is for.

**Fix** The leader keeps the highest such root that a check-in shows it, and `recover` reads that from its disk and the survivors'. The origin doesn't halt, since a thief may have signed it.

**Test** `TestARecoveryNamesACutOffVersionOfAnUnlistedMirror`, seen to fail without the fix. The tester's script passes.

**Cost** A key in the store's metadata, and a field in what a survivor tells `recover`. After a theft that `rotate` alone ended, the next `recover` may want that flag.

**For the changelog** Nothing more.
