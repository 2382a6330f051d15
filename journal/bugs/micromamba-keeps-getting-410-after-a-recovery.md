# micromamba keeps getting 410 after a recovery

State: fixed

**Found by** a model that ran each stock tool across a recovery, before the release. It was a regression from 0.8.0.

**How it showed.** With six channels, eight commands in a row failed, where one should.

**Cause.** A visit leaves a lost version once all that it read has been refused, or a round begins again. micromamba gives up after the first few, and keeps to no order.

**Fix.** By a model. A refusal ends the command of conda or its kin, so their next request after 3 s begins a new visit.

**Test.** `TestCondaGetsTheNewestAfterOneRefusal`, seen to fail without the fix, and the case.

**Cost.** Another machine at that address, whose command spans those 3 s, can be mixed where it got 410.

**What was weighed.** The same for every client would mix a dnf that skips an unavailable repository and goes on.
