# A rerun is the same request

Five of 0.8.0's losses came from a command that was run again and taken for a new one. A model weighed the options below by reading, and built only the chosen ones.

## Takedowns

| Option | Verdict |
|---|---|
| Name the version in every failure | Not enough: a killed command prints nothing. It is done too. |
| Save the version before sending, and use it on a rerun | Built first. A tester interrupted a takedown, and days later meant a new file by the same command. |
| **Save it, and refuse if the path has changed since** | Chosen, by path, stage and reason. Neither guess is safe. |
| Search the audit log for an order on that path | Reads the whole log before an urgent command, and misses a symlink that was moved to the mended file. |
| **Look the path up in the retained versions** | Chosen, for a rerun on another machine. A tester then got past it with a file that no version had. |
| **Keep each order's path in the state** | Added for that. The versions still guard older orders, and a moved symlink. |

## Jobs' ids

| An id is kept under | Verdict |
|---|---|
| The job's name, as in 0.8.0 | A rerun needs another name. |
| Let a maker replace its job's key | Pipelines that put the attempt in the name would still land twice. |
| The maker alone | A narrow job could use up or probe its siblings' ids, and a matrix of jobs with one id would be refused. |
| The maker and the prefixes | Built first. A tester then ran a job again with a wider key, which 0.8.0 had known by its name. |
| Both that and the job's name | Built next. A matrix whose jobs inherit their prefixes was refused, and one job's `revert --of-id` undid another's version. |
| The same, but take "plainly another change" for a sibling | A rebuilt package whose first build was reverted looks just like that. |
| **The job's name, and its maker with its paths** | Chosen, as two records, so that checkpoints, the index and recovery need nothing new. |

Sharing ids brought a loss of its own, which a tester found within minutes: a rerun's answer rested on another key's revision, and went when that key was dropped.
Staging the rerun as a revision of its own would bring back a file that had been taken out, and either drop would free the name. So the revision keeps up to eight more keys, and is revoked only with the last.
