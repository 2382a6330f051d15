# Redirectors with the manual's peers can't be upgraded in turn

State: fixed, with a step in the upgrade

**Found by** a model that upgraded three redirectors one at a time, before the release.

**How it showed.** One with `--peer-secret` and two of 0.8.0 refused each other's messages, so for part of the upgrade none gave an index.

**Cause.** [The secret](whoever-answers-at-a-peers-url-is-a-peer.md) went into the only key.

**Fix.** By a model. The file may have two secrets, either of which is taken, and `none` stands for having none. The refusal at the start says so. With that advice followed, the case's apt updates throughout.

**Test.** `TestPeersChangeTheirSecretOneAtATime`.

**Cost.** Two rounds of restarts. 0.8.0's config is still refused until it has the setting, on purpose, so the case as written still fails.
