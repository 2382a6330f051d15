# A dropped file goes on spreading

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed** After `stage drop --revoked`, new mirrors still fetched the revoked key's file.

**Cause** A drop left the spreading tree as it was.

**Fix** `stage.Objects.Prune` gives mirrors a folder with only the files that would land, at a spread and after a drop from a spreading stage.

**Test** Only the case on the real programs. No Go test covers it yet.

**Cost** Servers that have the file give it by hash until they free it, and `takedown` can't name it after the drop.
