# Intent is declared

**Problem.** A restore and `rm` make the same system calls, so a working copy's missing files were deleted by mistake. A take-out that was run after its stage had landed staged a deletion.

**Options.** More signs, like the token, can't help: three tests in `publish/knownrefill_test.go` leave just the disk that edits would. A warning still exits 0 and deletes.

**Decision.** The command says what is meant: `--prune`, `stage remove` and `revert --of-id`. The token and the other signs now guard `--prune`. A return to earlier content needs `--allow-undo` only without `--prune`, so that a script upgrades by one line. `stage remove` reads the stage first, and also marks its request, since the stage may land in between.

**Ignore lines.** Git takes an indent, a trailing comment or `- ` literally, and such a line then matches nothing. To guess at it would change what some files mean, so a publish refuses it. A checkout still reads it as git does.

**Left.** `stage open` is not built. A tar with `--stage --delete --overwrite` and no base still has its take-out inferred.
