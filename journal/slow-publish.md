# A stage is a slow publish

Models that tested 0.6.0 found two dozen faults with one cause. A revision kept only its changes to the preview, and those were added up by content, as if the head had stood still.
The rule now: all that was acknowledged into a stage lands, and it undoes nothing that came meanwhile without a conflict. A model weighed the options below by reading, and built only the chosen ones.

## Adding up a path

| Option | Verdict |
|---|---|
| Keep each request, and replay them all at the landing | Needs every base, which expires. A request with `--overwrite` would win over what came days later. |
| Each revision replaces what the stage expects by what the head then has | A respin needs `--overwrite` for its own earlier files, and would silently replace a hot fix that the preview hid. |
| **Record the head's entry and what the publisher knew of it** | Chosen. A step settles a path if its base or working copy had the head's entry, or if the stage had or gets that very content. |

The facts go in a file beside the changes, which are written as before. So 0.6.0 can still read a stage, its own stages land, and no cluster version is needed for that.
A leader on 0.6.0 drops the facts when it extends a stage, which then adds up as it did in that release.

When a part of a stage lands, the rest has facts from before that version. So a step that rests on an earlier revision ignores them from then on, and takes the landing's stamp as its limit.
It can miss a change and its revert that both precede the last such landing. After a recovery that knows of a landing only from a checkpoint, it compares content alone.
The first version trusted that stamp to mark every such step. But a landing can overtake a revision on its way to the log, and a staged deletion was then lost. So a step that saw the very entry from before the landing settles nothing either.

## Conditions

A sync, a check, an incremental tar, a copy and a working copy each rely on paths that they don't name. That must outlive the version on which they were staged.

| Option | Verdict |
|---|---|
| Keep the old folder in the stage's tree | Exact, and no work at staging. But it keeps deleted files on disk for as long as the stage lasts, where no takedown can name them. |
| List the folder's hashes in the revision | The work of staging one file from a working copy would follow the whole tree. |
| **Keep the folder's node by its hash alone** | Chosen for checks, tars and working copies. Exact while the folder is unchanged or that node is retained. Otherwise the landing refuses. |
| **Keep no node** | Chosen for a sync, which names all that may be there, and for copies, whose sources are listed. Those wait longest, and are exact however old. |

A landing's `--overwrite` wins none of these. It would delete or promote files with no guard having seen them; staging again runs every rule.

## The model

`TestAStageIsASlowPublish` has no rules of its own for a landing. It has the origin rehearse the direct publish of each staged path, and the landing must conflict just if one of those does.
The older `TestStagesAgainstAModel` copied the faulty adding up, which is why it found none of this. It still copies the code's, and is there for faults and embargoes.
