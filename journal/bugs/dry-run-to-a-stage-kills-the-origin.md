# A dry run to a stage kills the origin

State: fixed

**Found by** an existing test, and by a model that tested changes made since 0.6.0.

**How it showed.** `publish --stage NAME --dry-run` ended each leader in turn.

**Cause.** The request's digest was written to its verdict, and a dry run had none. The call's keep-alives then wrote to a finished reply.

**Fix.** A dry run has a verdict that nothing reads, and the keep-alives stop on a panic too.

**Test.** `TestARefusalTellsNothingOfAStageOutsideTheGrant`.

**Cost.** None. No release had it.
