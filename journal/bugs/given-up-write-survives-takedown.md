# A write that was given up survived a takedown

State: fixed

**Seen:** at case 2,927 of `TestTakedownsAgainstModel`, a pack still had a withdrawn file, and the store said that it had complied. `BenchmarkGrowth`, which
closes many packs, met the same cause as a restart of three minutes.

**Cause:** a lane whose pack had been closed, by compaction or a quarantine, wrote its next batch there before it noticed, and then again elsewhere. The first copy lay past the pack's
known end. Only the search that follows a new order looked for such bytes, so those of a file that was put again later stayed. 0.5.0 has the same code.

**Fix:** a lane looks before it writes. For a pack that is closed during the write, and for failed writes, every erasure now rewrites the packs that have
bytes past their end. `TestWriteThatWasGivenUpLeavesNoWithdrawnBytes` checks that.
