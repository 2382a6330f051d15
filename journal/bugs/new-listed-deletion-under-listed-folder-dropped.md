# A listed deletion is dropped if its folder is listed too

State: fixed

**Found by** a model's independent test of random publishes against a model of the tree. 0.4.0 has it.

**How it showed** `publish --base N --paths-from` with `pool/` and `pool/old.deb` exited 0, and left the deleted file published. That is how rsync and `find -newer` list a deletion.

**Cause** The scan passed over the listed paths beneath a listed folder, since it reads that folder whole. But only a record shows what a folder has lost, and `--base` uses none.

**Fix** Those paths are looked at too, and one that is neither on disk nor in the record is treated as it is without the folder's line (`workcopy/listed.go`).
The manual now says that, without a record, a listed folder deletes nothing by itself.

The first fix also looked beneath a folder that replaces a recorded symlink, and refused a path there for leading through that. A recorded load met it in 3 of 30 seeds. It no longer looks there.

**Test** `listed_folder.txt`, seen to fail without the fix. Both testers' scripts pass.

**Cost** One more `lstat` for each such path, in one goroutine.

**For the changelog** With `--base`, or in a tree with no record, a deleted path in `--paths-from` was passed over if a folder above it was listed too. Check that the head lacks those.
