# Intent is declared

**Problem.** A restore and `rm` make the same system calls, so a working copy's missing files were deleted by mistake. A take-out that was run after its stage had landed staged a deletion.

**Options.** More signs, like the token, can't help: three tests in `publish/knownrefill_test.go` leave just the disk that edits would. A warning still exits 0 and deletes.

**Decision.** The command says what is meant: `--prune`, `stage remove` and `revert --of-id`. The token and the other signs now guard `--prune`. A return to earlier content needs `--allow-undo` only without `--prune`, so that a script upgrades by one line. `stage remove` reads the stage first, and also marks its request, since the stage may land in between.

**Ignore lines.** Git takes an indent, a trailing comment or `- ` literally, and such a line then matches nothing. To guess at it would change what some files mean, so a publish refuses it. A checkout still reads it as git does.

## Take-outs

0.7.0 took a deletion with no base for a take-out, unless an earlier revision had deleted the path or a part of the stage had landed since. Both exceptions turned a take-out into a deletion, and both are gone with the inference.
So that a partial landing can't ignore a take-out, it is refused if a later revision takes one of its files out. One that commits during the landing's last round trip counts as following it, and does nothing.
A publisher on 0.7.0 can't mark its request, so the origin refuses its old spelling: to accept it would delete the head's file. A take-out that 0.7.0 stored uses the same bit, and stays one. Where 0.7.0 made an exception for it, the head's file now stays.

`stage remove` first kept a receipt, like any publish. A killed run could then make a later one ask for a new `--id`, which the command doesn't take. It is harmless to repeat, so it keeps none.

## Embargoes

0.7.0 took a name among the last 1,000 landings for a build farm's. That leaked under a reused name, and into any stage with a new one. Now `stage open` says so. The question left was what to do when two unopened stages hold one file. The options that lost were reasoned through, not built.

| Option | Why not |
|---|---|
| Either may land, as its own stage | A farm that hasn't run `stage open` leaks where 0.7.0 refused |
| Neither may land | A builder's stray file blocks the security release itself, and opening a stage would launder what it holds unless that were checked too |
| Compare the revisions' times | [Tried in 0.7.0](bugs/other-stages-landing-ends-an-embargo.md): they have whole seconds, and a file that is sent again needs two of them |
| Check every file of an open stage at each landing | An embargo that shares any file with the farm halts the farm, and `--allow-staged` would not last until the landing |

Chosen: a step records, in one spare bit, that another embargo had its file. Only such *borrowed* files are checked when their stage spreads or lands. The bit lies in the stage's tree, so it outlasts a restart and a recovery with no change to the log.
It is set whatever the publisher may read, since it tells that publisher nothing. So a narrow key's stray file is caught at the landing, which 0.7.0 missed.

What it leaves: a file that reaches a stage before its embargo begins, or in the same moment, is that stage's own. So are those that 0.7.0 staged. Two embargoes that each borrowed from the other need `--allow-staged`.

That is a limit. Take a farm that has a file, an embargo that then takes it, and a landing of the farm. Either a builder let a secret slip, or the release simply includes a package that the farm is about to publish. The requests are the same, and the right answers opposite.
To refuse the embargo's addition protects nothing, since the farm lands the file anyway. To refuse the landing halts the farm in the ordinary case, which 0.7.0 tried and undid. Only the embargo's owner knows which case it is, so the addition warns them, while they can still take the file out.
The warning goes by 8 bytes of each hash, and reads no stage. So it also names files that the other stage has since lost, and is only for keys that may read every path.

Opening a name needs a key for the whole tree, because the mark also counts for other people's later stages.
