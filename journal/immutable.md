# Write-once paths

**The problem.** curl and wget resume without saying which content they began with. [The redirector](redirector.md#resuming) tried to find out whether a path had ever changed, from its own records and the retained versions.
A new one, a lagging one, or a chain of symlinks always left a change that it couldn't see. A model designed and built this.

Now an admin declares patterns, the origin refuses other bytes there, and only such paths are resumed blindly. That deleted the records, the search and `?no-resume`.

| Question | Kept | Passed over |
|---|---|---|
| A tool that may resume at the mirror, such as aria2 | The redirector serves the file, and so sees the range | A query for the mirror to refuse it: pacman appends `.sig` to that, and CDNs hide the range |
| `latest.iso` was a symlink, and becomes a file | Allowed, but the checkpoint gets a *doubt*, so it isn't write-once | Refusing it: no folder could ever take a symlink's name |
| The checkpoint has no room for a deleted file's hash | A doubt about later files in its folder, or one further up | Refusing the deletion: a collection that declared `*.deb` could delete nothing after a year or so. A tree of hashes at the origin would be exact, and wasn't built. |
| A file changed in a version that has expired | The record counts its changes. One more than the retained versions explain refuses the pattern. Exactly two may be a deletion and its revert, and give a doubt. | Looking only at retained versions: `daily.iso` would be frozen for good after a quiet weekend |

## Wget2's chunks

`wget2 --chunk-size` keeps the chunks of any older file. Each answer was tried with Wget2 from Debian 13, over an older copy.

| The redirector serves the file, and | Result |
|---|---|
| Refuses the later chunks with 404 | It asks again until it is killed |
| Answers its HEAD with 404 | A whole new file, but exit 8 |
| **Gives its HEAD no length (kept)** | A whole new file, and exit 0 |
