# A landing copies and checks without its stage

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** `--from-stage --copy` copied the files that the stage replaces, and `--from-stage --check` passed an index whose package the stage deletes.

**Cause.** Both rules looked at the head alone.

**Fix.** The stage is applied before any rule runs, and both conflict with what it changes. Copying from the staged tree was weighed: the copies would have to be expanded again for each head.

**Test.** `TestALandingNeitherCopiesNorChecksWithoutItsStage`.

**Cost.** Such a command takes two versions.
