# `rotate` never ends beside steady publishes

State: fixed

**Found by** a model that read what `rotate` does while the head is held.

**How it showed.** With the root key on a slow disk it tried for ever, and slowed every publish.

**Cause.** The head stood still for 1 s, which was never enough.

**Fix.** Each try asks for twice as long, up to 16 s, and then the command exits 6.

**Test.** `TestASlowSignerCanHaveTheHeadHeldForLonger`

**Cost.** Publishes wait as long as the signing takes.
