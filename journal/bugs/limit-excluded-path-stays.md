# An excluded path stays published, silently

State: fixed, but for distant folders of a large prefix; see [the later fix](excluded-path-stays-public-in-silence.md)

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A file that was deleted from the source and added to `.slipwayignore` stayed public after `--sync`, with exit 0 and not a word.

**Cause** An excluded path is left alone, whether or not the source has it.

**Fix** Deleting it would be wrong: a job that excludes somebody else's folder, or an archive that it has no room for, presents the same source, rules and head. This page once concluded that nothing could be done.
But the moment at which a path becomes excluded can be seen. The origin then names it, with the command that removes it. A sync, which promises that the prefix equals the source, is refused that once.
A working copy remembers the rules that the origin never sees published. A model that tested the fix found that it forgot those of nested folders.

**Test** `TestNewlyExcludedPathsAreNamed`, and the script `still_public`, which fails on 0.5.0.

**Cost** Changing a folder's exclusions reads its names, in under 2 s a million.

**Later** A tar or a folder over a base has no last publish to compare with, so its `--exclude` named nothing. It now sends the paths that it has skipped, and the origin names those that are published.
It still says nothing of a published path that the source lacks, of which such a publish never speaks. Searching the prefix each time would make the work follow the tree; that is done only past 32 KiB of skipped paths.
