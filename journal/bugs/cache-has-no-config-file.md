# A cache has no config file

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual, on 0.8.0.

**How it showed.** The manual gave all three servers one, and `cache --config` was an unknown flag.

**Cause.** It had never been written.

**Fix.** `cache --config` reads the same names as its flags. In its file, and a mirror's, `env:NAME` is no longer taken for a relative path.

**Test.** `TestACacheReadsItsSettingsFromAFile` in `cmd/slipway`.

The packages still have no service for a cache.
