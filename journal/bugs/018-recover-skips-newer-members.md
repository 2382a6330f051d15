# 18. `recover` on an old backup neither asks nor fences today's members

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A backup from before the origin grew was recovered beside a working quorum, or beside a survivor with a later log.

**Cause** Logs were copied only from the config's members, before the survey had found the others.

**Fix** One survey follows mirror lists and the logs' memberships until it finds no new server. Every origin node that it finds is asked for its log, checked
for a quorum, and fenced. A majority is counted among the chosen log's voters, and a damaged or doubted log is no vote.

**Test** `TestRecoveryOfAnOldBackupFindsTodaysMembers`, seen to fail with the fix taken out, and `TestOnlySoundLogsOfTheChosenLogsVotersElect`. The cases
recover-skips-newer-members and recover-ignores-working-quorum pass.

**Cost** None.

**What failed, and wrong guesses** A thief with the online key could then block recovery for good, by running an origin and naming it in a list. So a node that
is given up together with `--up-to` isn't checked for a quorum.

**For the changelog** `recover` on an old backup now finds the members that joined later, takes their logs, and refuses while they have a quorum.
