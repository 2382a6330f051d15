# Staging a file again after its takedown is lifted shows it at its old path

State: fixed

**Found by** a model that tested stages before their release.

**How it showed** After a takedown and its lifting, staging the same bytes made the old `/v/N/PATH` give 200, before any spread. A revert could then restore the file too.

**Cause** Both asked only whether the store had the bytes. The embargo was checked on requests by hash, since a version's files were taken to be public. An erased one is the exception.

**Fix** An erased file counts as back only once its content is public.

**Test** `TestBytesThatAreStagedAgainDoNotShowAtTheirOldPath`, seen to fail without the fix.
