# A restored file is refused during a recount

State: fixed

**Found by** `slipway-lab faults --seed 2` in `.ci/run`, on a busy machine. A model traced it.

**How it showed.** A mirror gave 451 for the old path of a file that had been lifted and published again. The read began 17 ms after the mirror logged a recount.

**Cause.** The server took the chunk list's seal as the proof that the file was back. A recount removes every seal for its length, and restoring a file starts one. We first suspected the rule that fetches only listed files, wrongly.

**Fix.** With no seal, the store looks for the chunks.

**Test.** `TestAStoreKnowsWhatItHoldsDuringARecount`, seen to fail with the seal alone.

**Cost.** None.
