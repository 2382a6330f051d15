# A mirror's mark keeps a pledge that was dropped

State: fixed

Pledges and their tests have since given way to [witnesses](../rebooted-mirrors.md#witnesses).

**Found by** a model, by reading.

**How it showed.** A mirror with a [pledge](../rebooted-mirrors.md#pledges) on version 1 ran with `--trust-own-disk`, and gave 2 as `/latest`. With no reboot, it was started without that flag on a backup that had version 2 and the pledge. With the origin down, `/latest` was 1.

**Cause.** The flag dropped the pledge from the disk, but not from the mark, which then vouched for the restored one.

**Fix.** It is dropped from both.

**Test.** `TestARunThatTrustsItsDiskTakesThePledgeOutOfTheMark`, seen to fail without the fix.

**Cost.** None.
