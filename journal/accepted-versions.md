# A landing goes by the versions that its authors accepted

"A landing undoes a revert" was fixed case by case for 0.7.0 and 0.8.0, and testers then found it in six more forms. In each the landing inferred what a stage's authors had seen:
from a later step that changed nothing, another landing's stamp, an absent path, or the clock. A model weighed the options below by reading, and built only the chosen ones.

## The fact

Each revision keeps the version that it came before, and its base. Each staged path then has one fact, the last version whose file its authors accepted. A later step moves it if:

- the stage hid nothing there, or the step is a copy of the head's file;
- its base or working copy has the head's file, and its key may replace that;
- the head has no file, and its base is from after the stage last saw one.

| Where the version is kept | Verdict |
|---|---|
| A sixth file for each revision, in the stage's tree | Needs no cluster version, but each group would extend another folder, and each reading open another file. |
| **In the state's revision** | Chosen: two numbers. Until cluster version 7 a revision has none, and goes by its place in the audit log. |

## What has happened since

A stamp shows any change to an entry that a step saw. It can't show a file that came and went, or an entry that the stage's own earlier landing wrote.

| For those | Verdict |
|---|---|
| Keep each partial landing's stamp, and accept only those | Wrong: a revert in the same second shares the stamp. |
| Have each landing list the paths that it wrote | A revision that races it is not on the list. |
| Use the audit log for every path, and no stamps | One mechanism, but a lost segment would then put every path in doubt. |
| **The audit log for just those paths** | Chosen. Each segment is read once. Reverts' paths are kept by hash, and after a partial landing or drop all versions' are. |

Where the log lacks versions, their retained trees are compared. Only if those have gone too, after damage, do a stage's new files conflict.

## The model

`TestLandingsIDsAndEmbargoesAgainstAModel` keeps whole versions and that one fact, and knows nothing of stamps, steps or the log. It demands the exact verdict, so a false conflict fails too.
On 0.8.0, 11 of its 16 runs fail: for landings that pass wrongly, false conflicts, jobs that land twice, and take-outs of deletions. Its four runs with large stages pass there, as that release has no line in its log for "repairing". With the starving builders' fault put back, all four fail.

## Wrong guesses

- *A step that rests on a landed revision can accept nothing.* That was 0.8.0's rule, and the first fix kept it. The model found it in two of four runs: a restaging with `--base` was forgotten when an unrelated revision landed.
  The step's entry now counts unless the log shows that a landing has written the path since.
- *Versions that a recovery never had can count as possible reverts.* Mirrors skip versions, so the drill of an ordinary recovery from a backup then had every stage refused. [That stays open](bugs/revert-that-no-server-kept-is-undone-by-a-recovered-stage.md).
- *The older models would notice the new rules.* Both passed unchanged. One copies the code's adding up, and the other never lands a part.
- *A test of a race shows it.* The first check of a take-out's order read the log from the wrong end, and passed on 0.8.0.

## Cost

All of this release's changes up to then, against 0.8.0, in alternating runs on four cores of a machine whose load was twice its cores. The differences are within the noise.

| | 0.8.0 | Now |
|---|---|---|
| `farm staged --burst 200`: seconds to one version | 5.43, 6.53, 4.64 | 5.53, 5.94, 4.48 |
| Its CPU seconds, with the lab and the builders | 26.1, 28.1, 19.0 | 25.7, 24.8, 21.4 |
| `landing`, 20,000 of 100,000 files in 500 jobs: seconds to stage them | 8.86, 5.89 | 8.53, 5.79 |
| Until the landing is acknowledged | 0.16, 0.23 | 0.13, 0.30 |
| Until the mirror serves it | 0.65, 0.83 | 1.21, 0.74 |
