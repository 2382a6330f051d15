# A killed redirector mixes a lone micromamba

State: fixed

**Found by** a model that compared the redirector with what the real tools send.

**How it showed.** The redirector was killed in mid-answer and came back. micromamba asked for that subdir again, and exited 0 with two versions.

**Cause.** The download and the outage counted as silence, and the retry as the next update.

**Fix.** By a model. [The new rules](../visits.md) don't move at a repeat while another changed file stays unasked. An answer that takes over 0.25 s is also written in the visit as owed, so its retry is known for one.

**Test.** `TestAnAnswerThatAFrozenRedirectorOwesKeepsTheVisit`, seen to fail without the fix, and the model's life "errors and prompts".

**Cost.** A long answer takes two more rounds of agreement, which nobody waits for, and one each minute. They replace one each 7.5 s.
