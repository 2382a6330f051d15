# A stage that was spread after a restart was dated at the last version

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** With all clocks right, its files got the old head's time, so `curl -z` got 304 for a changed file.

**Cause.** [A stamp goes no further than something bears out](runaway-stamps-have-no-way-back.md#a-third-attempt). A preparation has no publisher, so after a restart only the head's stamp did.

**Fix.** Until a publisher has been heard, a preparation goes by the members' clocks. A landing whose own time shows that to be in the future makes it again.

**Test.** `TestAStageThatIsPreparedAfterARestartLandsAtTheTrueTime`.

**Cost.** With nodes whose clocks are ahead, such a landing is as slow as an unprepared one.
