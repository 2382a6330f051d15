# 20. `recover` takes its irreversible step while a member that has more is only silent

State: fixed

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A frozen node had the only copy of an acknowledged publish. `recover` named it after the last step, and fenced it when it woke.

**Cause** Silence was reported, not refused.

**Fix** `recover` exits 6, and prints a `--without HOST:PORT` for each origin node that gave no log.

**Test** `TestRecoveryWaitsForAMemberThatIsSilent`. Seen to fail with the fix taken out. The case recover-ignores-silent-member passes. The earlier tests of
recovery, and the drills, now give up the nodes that they have lost.

**Cost** Nearly every recovery takes two runs, or flags that are known beforehand.

**What failed, and wrong guesses** Taking a refused connection for a lost disk would have kept old scripts working. But a node that has merely crashed refuses
connections too.

**For the changelog** `recover` refuses until each origin node that doesn't answer is given up with `--without HOST:PORT`. Add those flags to any script that
runs it.
