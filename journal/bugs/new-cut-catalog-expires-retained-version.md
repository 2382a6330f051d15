# A node whose catalog was cut calls retained versions expired

State: fixed

**Found by** a model's independent test of this round's fixes. 0.4.0 has it too.

**How it showed** Versions had expired out of order, and one node's catalog lost its tail. The node counted as sound, and answered 410 for good for versions that the others gave. As leader it refused to revert to them.

**Cause** The store takes any version that it lacks for expired, if a later one is. The check at a start skipped such versions, as a replay of the log must.

**Fix** Once its log is current, and before it counts, a node fetches every version that the log retains and the store calls expired (`restoreVersions`). It does without one only if a majority of its peers lack it, or it has no peer.
A stuck follower [frees versions ahead of its log](075-full-follower-never-frees.md), and must not wait for those. It now first notes the leader's list of retained versions in its catalog.

**Test** `TestARetainedVersionThatTheCatalogHasLostIsNotTakenForExpired`, seen to fail without the fix. `TestANodeThatFreedVersionsAheadOfItsLogIsProvenWithItsPeersDown` fails without the note, and
`TestASoleNodeGoesOnWithoutALostVersionThatIsBeyondRepair` guards the rest. The tester's script passes.

**Cost** One more write of the catalog when a follower frees versions ahead of its log. A one-node origin gets such a version back only if its objects have not been freed. Otherwise it logs the loss.
A failed write of the catalog at that very step ends the same way, as an injected error showed. A full disk didn't bring that about: the node refused to start, and got the version back at its next start.

**For the changelog** An origin node with a damaged catalog could answer 410 for versions that were still retained. It fetches them at its next start.
