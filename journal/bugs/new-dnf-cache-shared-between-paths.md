# dnf takes one release's index for another's

State: fixed

**Found by** a model's independent test of the readers. 0.4.0 has it.

**How it showed** With `slipway_path=$releasever`, one command with `--releasever 2` replaced release 1's cached index. `dnf -C install` then
installed release 2's package, with exit 0.

**Cause** dnf names a cache for the repository's id and its mirror list's URL, and the plugin had made that URL a constant.

**Fix** The URL ends in a fragment, a hash of `slipway_repo` and `slipway_path` with their variables filled in. curl ignores it.

**Test** `TestDnfKeepsACacheForEachFolder`, and the tester's case. Both fail without the fix.

**Cost** After the upgrade dnf fetches each index once more. The old cache folder stays until `dnf clean all`.
