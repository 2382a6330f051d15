# A healthy mirror says that its disk has gone back, at a switch

State: fixed

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** With 32 busy connections, `/latest` and unpinned files gave 503 166 times in 210 versions, with no fault.

**Cause** A request read the newest version and then the floor. In between, another saw the next version and raised the floor to it.

**Fix** It reads the floor first.

**Test** `TestAReaderThatIsOvertakenByASwitchIsNotRefused`. The tester's script passes, with no failure in 206 versions.

**Cost** None.

**For the changelog** A busy mirror could answer `/latest`, `/healthz` or an unpinned URL with 503 as it switched versions.
