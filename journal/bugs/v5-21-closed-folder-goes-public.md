# A folder that is closed to others is published without a word

State: partly fixed (a source that is closed throughout still passes; [closed files](file-closed-to-others-is-published.md) are refused since 0.9.0)

**Found by** a model that tried 0.5.0 as a release engineer would.

**How it showed** An rsync master staged a release in a folder of mode 0750. The usual publish exited 0, and anyone could fetch it.

**Cause** Versions keep no modes, and nothing looked at them.

**Fix** A folder is closed if its owner may list or enter it and others may not. A scan refuses whatever is new or changed at or beneath one, before reading it. A tar is
refused before any upload. `--allow-private PATH` is the way on. A source in which nothing is open to others shows only a umask, and passes.

| Option | Why not |
|---|---|
| Warn | The embargo is over by then |
| Leave the folder out | Publishes an index without its packages |
| Call a tree open if its top is | `mktemp -d` makes the top private. So the top's entries count too, and so does the refused entry's own mode |
| Call a folder closed if it lacks `o+rx` | Programs that write tars give folders 0644 or 0 |
| Refuse closed files too | Any index that is written by `mkstemp` and renamed has mode 0600 |

**Test** `private_folder.txt` tries every way in, and `TestNothingInAClosedFolderIsUploaded`. Both were seen to fail without the fix.

**Cost** A tar with a closed folder and an open member is read once more. A tar with no members for its folders doesn't say their modes, and passes.

**What remains** For 0.7.0 a model weighed asking for `--allow-private` for a closed file or source, and built neither. The first would stop every job whose index comes from `mkstemp`, and the second every job under umask 077. Both would learn to pass `--allow-private .`, and lose the guard on folders too.
A closed file [is refused since 0.9.0](file-closed-to-others-is-published.md). A closed source has the same modes as one that was made under umask 077, so any rule refuses both or neither.
