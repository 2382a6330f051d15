# An `--id` that a recovery restored is refused for good after `--up-to`

State: fixed

**Found by** a model's independent test of [the fix that caused it](new-new-id-refused-for-good-after-recover.md).

**How it showed** `recover` took a job's version and id from a mirror. A second one gave that version up, and the job, run again, exited 1 with "the request was lost".

**Cause** The restored record used the name's digest as its request id too. The refusal that is kept for the lost request was then found under the name.

**Fix** It gets an id of its own.

**Test** `TestARestoredIDLandsAgainOnceItsVersionIsGivenUp`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing: no release had it.
