# A job whose stage has landed adds again after a recovery from mirrors

State: fixed

**Found by** a model, on the real programs.

**How it showed** `publish --stage s --id j2` landed with its stage, and was reverted. The origin was recovered from a mirror alone. Run again, the job staged its file once more, and exited 0,
even in [the week in which unknown ids are refused](046-id-lands-twice-after-recover.md). The stage's next landing would undo the revert.

**Cause** The origin didn't note which additions had landed. So no checkpoint had their ids, since mirrors could restore such an id but not its changes, and even a recovery from a log freed them. The guard left additions alone.

**Fix** A landing marks its additions, and puts their ids in the checkpoint under its own version. From then on they fare like any other id. The stage's name stays out, as checkpoints are public.
In the week after a recovery that lost ids, an unknown id can't change a stage either.

**Test** The three in `e2e/stagedid_test.go`, each seen to fail without the fix.

**Cost** Each addition takes one of the checkpoint's 10,000 places, and a landing sends them all at once. One that waited in its stage for over 20,000 requests got none [until 0.7.0](046-id-lands-twice-after-recover.md#in-070). In that week, the job of a lost stage needs the recovery's ending on its id.

**Wrong guess** That 50,000 revisions needed 50,000 places. Ordinary ids have the same limit.
