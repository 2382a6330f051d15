# A copy that has published only a list isn't adopted

State: fixed

**Found by** a model that tested this round's fixes independently.

**How it showed** After one `--paths-from` publish, `checkout` named no withdrawn file in an rsync copy, and the next publish restored it.

**Cause** Any record counted as knowing the whole tree.

**Fix** A checkout adopts a copy whose record has only taken lists.

**Test** `TestACheckoutAdoptsACopyThatHasOnlyPublishedAList`. Seen to fail without the fix. The random histories' model has the rule too. The tester's script passes.

**Cost** None. A record that 0.4.0 began with a list isn't marked so, and counts as whole.

**For the changelog** The first `checkout` of a copy that has only published lists names what the version lacks.
