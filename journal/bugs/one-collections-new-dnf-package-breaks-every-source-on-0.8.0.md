# One collection's new dnf package breaks every source on 0.8.0

State: fixed, and in no release

**Found by** a model that read what had changed since 0.8.0. It was a regression from [a fix](new-folder-is-not-found-while-mirrors-are-behind.md).

**How it showed.** A machine with slipway 0.8.0 installed a collection's package that this release had built. Every Slipway repository then failed to load in dnf 4, so it couldn't even upgrade slipway.

**Cause.** The newest copy of the plugin serves all repositories, and it passed a new flag, `--beside`.

**Fix.** By a model. The folders go in an environment variable, which an older program passes over.

**Test.** `TestThePluginGivesOnlyFlagsThatReleaseEightKnows`, seen to fail without the fix, and the case.

**Cost.** None.
