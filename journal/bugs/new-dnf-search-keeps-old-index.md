# `dnf search` answers from an old index, and can mix two versions

State: fixed

**Found by** a model's independent test of the readers. 0.4.0 has it.

**How it showed** With one repository cached at version 1 and another not cached, `dnf provides` listed packages of versions 1 and 2 together.

**Cause** The plugin marks the cache as expired, but `search`, `provides` and a few others tell dnf to take an expired cache.

**Fix** Once it has a pin, the plugin sets dnf's ordinary strategy back.

**Test** `TestDnfSearchesThePinnedVersion`, and the tester's case. Both fail without the fix.

**Cost** Those commands fetch `repomd.xml`, and the index if it has changed. They already needed the network, for the pin.
