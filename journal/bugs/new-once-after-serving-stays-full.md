# A standby that was once served stays full for good under `--once`

State: fixed

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** A served version filled the disk. Every later run with `--once` exited 1, through twelve retentions of running time.

**Cause** A run that failed counted no time towards retention, and nor did the hour between runs.

**Fix** A failed sync counts its time. Each run with `--once` also saves the machine's boot id and monotonic clock beside the ledger, and the next counts the time since, if the boot is the same
and the mirror hasn't served in between. That clock can't be set, so a version still lasts a whole retention from the run that replaced it.

**Test** `TestRunsThatFailCountTowardsAServedVersionsRetention` and `TestAFullStandbyResumesAfterARetentionOfShortRuns`, each seen to fail without its fix.
`TestAStandbyCountsNoPauseAcrossARebootOrAServingRun` guards the rest. The tester's script passes, also with pauses between the runs.

**Cost** A standby that is served again after two days of cron no longer has the versions that it had served before. The ledger has one more field, which 0.4.0 ignores.
Without a boot id, as on macOS, or with a reboot before every run, only the runs count.

**What failed, and wrong guesses** Counting failed runs passed the script, which ran them back to back, but hourly runs took months to add up to 48 hours.
Two other rules lost. The wall clock can jump ahead. And to drop what the origin has expired would cut short a version that this mirror had served until just now.

**For the changelog** Under `mirror --once`, a version that was served expires after its retention, and no longer keeps the disk full.
