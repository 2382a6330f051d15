# Crossing prepared landings, patches, summaries and jobs' keys with faults

A model that wrote none of these features used them from the manual, with the built program and apt, in network namespaces. Kills were SIGKILL, and full disks were filled tmpfs mounts.
[The scripts](experiments/crossing/) print `WRONG` for each check that fails.

## What it found

| | |
|---|---|
| [A carried preview kept the stage's stamp](bugs/carried-preview-keeps-the-stages-stamp.md) | Fixed |
| `status` said "it can land now" of a stage whose landing then conflicted, and beside a full disk | Fixed: it speaks only of mirrors |
| The manual gave exit 1 for a job's `grant`, which exits 2 | Fixed in the manual |
| [Frequent versions keep a stage from spreading](bugs/frequent-versions-starve-a-stage.md) | Fixed. It was in 0.7.0 too. |

No fix was lost, no file's time failed to rise, no URL that was tried showed a staged path early, and no taken-down file was served again.

## What was crossed

| | Prepared landings | zstd and xz patches, at 1 Mbit/s through two mirrors | Summaries and a lost index | Jobs' keys |
|---|---|---|---|---|
| A kill | A node and a mirror while it spread; all nodes before and during the landing | The mirror and the origin, just after a publish | Both servers, just after a takedown | The origin, during a grant |
| A rerun | The landing, by `--id` | The publish | The takedown | The grant; an `--id` under a new key of the name |
| A full disk | The origin while it spread and landed; a mirror at the landing | The mirror | The mirror, with a takedown | A grant and a revocation |
| Expiry | The version that it was first prepared on | The patch's base | Stayed expired | With a revision staged |
| An embargo | Before spreading; a file that was replaced stayed off the mirror | No | Stayed private by hash | Another prefix's stage stayed unreadable |
| A takedown | Of a staged file, the file that it replaces, and another in the head; a lift | Of the base and of the target | With old and with damaged summaries; while the mirror was down | The bytes were refused |
| A recovery | From backups that missed the landing, or a takedown | From a mirror | From a folder with no index | From a backup that missed the maker's revocation |

`stories.sh` lands 23 stages, each after something has come between: a revert, a revocation, an immutable pattern, a symlink, an index. Its output is the same for stages of 5,000 files, which are prepared, and of 150, which aren't.
A first run with 2,600 files proved nothing, since with short new paths those weren't prepared. "About 2,000 files" is really 200 KiB of listed changes. The scripts now ask `status`.

`busy.sh` lands six stages among fixes, with a mirror on 0.7.0. All 2,214 fixes of one run survived, and all 102 of a paced one.
In the paced run one landing exited 8, because two restarted nodes were silent for 45 s. Unrelated processes on the same busy disk stalled then too, and [a slow disk does just that](slow-syncs.md). The stage had landed.

A refused publish of taken-down bytes left them in the origin's pack, as [the reference](../docs/reference/takedowns.md#what-a-takedown-cant-reach) says that it does for an hour.

## What wasn't

- Power cuts, distance, lost packets, and more than two mirrors.
- Stages of gigabytes, the six hours of a read-back, and the ten minutes after which a prepared tree is replaced.
- Exports, mounts, caches and redirectors in front of a prepared landing; dnf and pacman.
- Publishers' own patches, and patches beside an embargo. That a patch was used was judged from the time: 0 to 4 s, against 11 s for the whole file.
- Kills were timed by the clock, so some will have missed the step that they were meant for.
