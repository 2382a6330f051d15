# One key's index holds another key's file

State: open; no fix is possible without a new declaration

**Found by** the model that gave the index check its budget, by reading what else one key could do to another.

**How it shows.** An add-only key for `contrib` publishes a `Packages` that names `../debian/a.deb`. The key for `debian` can then neither delete nor replace that file. If the name was missing, it can't add other bytes there either. The refusal names the index, and `--allow-missing` gets past it.

**Cause.** The guard judges trees, and doesn't know who published an index.

**Why it is open.** The usual farm looks the same: the indexer's key has `dists`, and its lists rightly stop the builders' key from deleting in `pool`. rpm repositories use `..`, and a symlink does as well without it. Only the operator knows which keys form one archive, and nothing says so yet. No fix was built.

**Test.** `TestKnownOneKeysIndexDoesNotHoldAnothersFile`.

**A second look** went through what a rule could go by. Each would also end the guard for a sound archive:

| A list binds only | The sound archive that loses its guard |
|---|---|
| Files that its publisher's key may change | The farm whose indexer has only `dists` |
| Files beneath its own folder, or the one above `dists` | A flat list whose names start further up, rpm's `../`, and pacman's symlinks into a shared pool |
| Keys that could have changed the list | The farm again: its builders have only `pool` |

The two histories differ only in what the operator meant. Of the two mistakes this is the safe one: nothing is lost, the refusal names the list, `slipway log` names its key, and `--allow-missing` goes on at once.
