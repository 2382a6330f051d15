# Another source's older plugin makes dnf 4 refuse a signed index

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed.** After an upgrade, a second source failed with a GPG error if the folder listed the first one's plugin first. No release has it.

**Cause.** The first copy of the plugin served all sources, and that of 0.6.0 doesn't import the key for an index.

**Fix.** By a model. Each copy has a revision, and the highest serves. Having `setup` rewrite the other copies was rejected, since a collection's package may own them.

**Test.** `TestNewestPlugin`, with the plugin of 0.6.0 in both orders, seen to fail without the fix.

**Cost.** A release that changes the plugin must raise its revision.
