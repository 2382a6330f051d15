# A new conda gets the last command's version

State: fixed

**Found by** a model that compared the redirector with what the real tools send.

**How it showed.** A job in a new container, 20 s after the last from its address, installed the version before.

**Cause.** conda first asks for `notices.json`, which ended the silence that the entry points needed.

**Fix.** By a model. [The pause](../visits.md) is now counted for each changed file, so a request for another doesn't end it.

**Test.** The model's life "polls", in which 0.8.0 leaves 20% of conda's commands stale.

**Cost.** None.
