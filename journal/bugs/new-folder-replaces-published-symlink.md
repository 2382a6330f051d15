# A build's folder replaces a published symlink to a folder

State: fixed

**Found by** a model's independent test of the manual's recipes. 0.4.0 has it.

**How it showed** The repository had `stable/pool -> ../shared`. The manual's loop for build machines added a package to `pool`, and exited 0. `pool` was then a folder of that one file, and the index named packages that gave 404.
With a tar that names no folders, or the symlink as prefix, it was a conflict each time, so the loop never ended.

**Cause** A source with no record names each of its folders as a change, and a base lets a change replace whatever is there. Reads follow symlinks, so the build never saw one.

**Fix** Such a source is refused, with the real path, if one of its folders or its prefix is a symlink to a folder in the head (`publish/linkedfolder.go`). `--delete` of the symlink, or `--sync` from above it, still replaces it.
A dry run of the folders comes first, and only if that would change something is the head read.

Following the symlink instead could lead outside the key's prefix, and would have two jobs write one index under two names.

The first fix spared every working copy, and so a build folder that had once been published without `--base`. Another tester found that. Now the record must have had the symlink.

A working copy with `--overwrite` and no base still replaces the symlink, as it wins any conflict.

**Test** `linked_folder.txt`, seen to fail without the fix. Both testers' scripts pass.

**Cost** Two more exchanges with the origin for a tar or folder that has `--base` or `--overwrite`, and a prefix or a folder in it.

**For the changelog** A tar or folder with `--base` no longer replaces a published symlink to a folder, unless `--delete` or `--sync` asks for that.
