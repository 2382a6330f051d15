# The fault runner takes a right refusal for a broken promise

State: fixed

**Found by** a model, in `slipway-lab faults --stages --seed 36012`.

**How it showed.** The judge found no order that explained an editor's conflict.

**Cause.** A third of the lab's contents are drawn from 16. An editor wrote what that path had held before a checkout, and the guard against undoing refused it, as documented.

**Fix.** An editor gives `--allow-undo` just when it writes such a content. The judge and the contents are as they were, so any other such refusal still fails a run.

**Test.** None of its own: it showed in one run of about 30.

**Cost.** None.
