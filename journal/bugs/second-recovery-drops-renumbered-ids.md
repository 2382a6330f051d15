# A second recovery takes renumbered versions for dropped ones

State: fixed

**Found by** the recovery's model, at seed 1042, once a model had restored its 1,500 histories.

**How it showed.** A recovery beside a fork keeps the content of versions 2 to 5 under a new number. A second recovery has only a log from before the first, and mirrors with no checkpoint. It concluded that those versions' jobs had never landed. Only the week's guard on unknown ids kept them from landing again.

**Cause.** A version outside the head's ancestry counted as dropped. A renumbered one is outside it too, and only a log or checkpoint from after that recovery tells them apart.

**Fix.** With no such witness, the fate of these requests is unknown, so their reruns are refused.

**Test.** `TestDecisionsAgainstModel`.

**Cost.** There, a job that really was dropped needs a new id.
