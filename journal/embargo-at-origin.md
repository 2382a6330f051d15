# The origin keeps the embargo

The guard lived in the publisher's state folder, so another runner or the folder above published staged files with exit 0.

| Option | Verdict |
|---|---|
| Search more local lists | It can't cover another machine. |
| Refuse any private object | That confirms guesses, and lets builders block each other. |
| A rule in package commit | It would read a stage during a turn, and hold up other publishes. |
| A check before the turn, of staged paths that the caller may read | Chosen. |

The leader keeps 8 bytes of each staged file's hash, and reads a stage's changes only on a match. The cost was not measured.
A stage that can't be read holds up publishes until it is repaired or dropped, or they give `--allow-staged .`.
A match takes longer than a miss, even outside the caller's grant, so timing may still confirm a guessed hash.
