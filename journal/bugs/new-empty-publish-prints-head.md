# A publish with nothing to change prints someone else's number

State: fixed (in the manual; the program does as promised)

**Found by** a model that tested this round's code independently. 0.4.0 does the same.

**How it showed** A script took the number that `publish` printed, and later gave it to `revert`. The publish had changed nothing, so that undid another publisher's version.

**Cause** With nothing to change, `publish` makes no version and prints the head's number. That is its contract, and scripts pass the number to `status --wait` or read from it.
But neither the manual nor `--help` said so, nor that `--json` tells the two apart.

**Fix** Both now do: revert `version` only if `made` is true.

| Option | Why not |
|---|---|
| Print nothing, or exit with another status | Breaks `status --wait "$(slipway publish tree)"`, which the manual has always shown |
| Make an empty version | A timer that publishes an unchanged tree would move every mirror |
| Have `revert` refuse a number that an empty publish printed | It is also what `pin --origin` prints, and the manual's way to undo the head |
| A warning | No script reads it, and cron mails it at every run |

**Test** `publish_tree.txt` has the number and `"made":false`.

**Cost** None.

**For the changelog** Nothing.
