# Whoever answers at a peer's URL is a peer

State: fixed

**Found by** a model that compared the design with what had been asked for.

**How it showed.** It was not seen on a real network. With the guide's `http://` URLs, whoever could answer for one could raise the floor for good, or move visits.

**Cause.** Each pair agreed on a key, and nothing proved whose it was.

**Fix.** By a model. `--peer-secret` names a file whose text goes into that key. A redirector doesn't start without one if a peer's URL is plain HTTP, unless it has a private or loopback address.

**Test.** `TestWhoeverAnswersAtAPeersURLNeedsTheSecret`, seen to fail without the fix, and `TestBadSettingsAreRefused`.

**Cost.** [A step in the upgrade](redirectors-with-the-manuals-peers-cant-be-upgraded-in-turn.md). Private addresses without a secret are trusted as before.
