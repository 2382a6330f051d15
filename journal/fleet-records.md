# The fleet's records

**The problem.** With 600 keys and 110 running mirrors, the 490 that never came were absent from `status`, no contact reached the origin, and the only lever was `revoke`. The register was soft state, which check-ins rebuild. A dead mirror doesn't check in, and that is the one whose contact is wanted.
A model designed and built this. [The manual](../docs/managing-mirrors.md) has the result.

## Where the records live

| Option | |
|---|---|
| The log | 600 mirrors make 60 check-ins a second, and a volunteer's text would be in every snapshot and backup, which auditors read. Not built. |
| The checkpoint | It would survive any recovery, but is public, and contacts aren't. Not built. |
| The register's saved tables | They are replaced every 5 s, and go into the store's catalog. A leader with an empty disk would wipe everyone's copy. Not built. |
| **A file on each node, merged (kept)** | Merging takes the later profile and each day's larger count, so it can be done in any order. A new leader asks every node for its copy. |

Saving every five minutes would lose up to that much at each change of leader. So a report has counters since the server's start, and not differences. The record keeps the last one, and the next check-in makes up the rest.
In the test, a leader whose copy is a day old still gets 30 days' uptime and traffic right. If the server restarts in that gap as well, the traffic before its restart is lost.

`unlist` is a decision, and must not come undone with a leader, so it goes through the log. It isn't in the checkpoint, whose grants 0.7.0's mirrors must still parse.

At first a backup had neither, so the loss of every disk lost both for good. The unlisted keys now travel with the audit log and the stages, and the records beside them, at about 1 MB for 600 servers. An auditor may take backups but not see contacts, so that backup has none.

## Absent servers are kept apart

`--wait --fraction` counts every mirror in the view, and scripts count `mirrors` in the JSON. With unused keys among those, a fleet that had granted ahead would never reach its fraction. So they are in `absent`, and caches in `caches`.

## The pages

Chromium opens both with 600 servers, at 360 and 1,280 pixels, with markup in every field that a volunteer controls. The assertions passed at once, but the screenshots showed three faults: a table with no styles, flags that were empty boxes on a machine with no emoji font, and a long release that ran into the next column.
Countries now have names.

## Containers

Variables are applied to the flags, so a new flag gets one with no work. They go before a config file, as people expect of a container. `SLIPWAY_REPO`, `SLIPWAY_KEY` and `SLIPWAY_STATE` still go after it, since a shell often has them for other commands.
A key in a variable could have been written to a file at the start, but would then outlive the container on its volume. `env:NAME` reads it in place.
