# A list or Release that apt can't parse replaces a sound one

State: fixed

**Found by** a model that tested [the rewritten check](../index-check.md).

**How it showed.** A `Packages` with a tool's warning in it, one cut after `Filename`, and a `Release` cut after its MD5s each landed. `apt update` then failed.

**Cause.** The parsers noted such flaws, and only `check-indexes` looked at them.

**Fix.** An index that had no flaw may not get one. For apt a missing size or strong hash is a flaw too.

**Test.** `TestAnIndexThatCouldBeReadStillCanBe`.
