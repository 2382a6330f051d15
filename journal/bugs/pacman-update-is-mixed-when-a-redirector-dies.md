# pacman's update is mixed when a redirector dies

State: fixed

**Found by** a model that checked recorded histories against the promises.

**How it showed.** The redirector that was sending the second database was killed. pacman asked the next, and exited 0 with one database of each version.

**Cause.** A repeat counted as a retry only under 3 s or from 9 s.

**Fix.** By a model. As for [micromamba](killed-redirector-mixes-a-lone-micromamba.md).

**Test.** `TestAnEntryPointThatComesAgainAloneKeepsItsVersion` and `TestAnAnswerThatAFrozenRedirectorOwesKeepsTheVisit`, both seen to fail without the fix.

**Cost.** If the client never asks for that file again, its visit outlasts 30 minutes of silence, in place of two.
