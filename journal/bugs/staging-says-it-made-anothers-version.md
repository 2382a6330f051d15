# Staging says that it made another job's version

State: fixed

**Found by** a model that tested the leads that others had left.

**How it showed** publish --stage --json prints made:true with another job's version, so a script that undoes itself by the manual's rule reverts that job's fix.

**Cause** `--json` printed `made` for a revision, beside the head's number.

**Fix** `made` is false for a stage, and `made_revision` says the rest.

**Test** `staged_builder.txt`.

**Cost** A script that read `made` after `--stage` must read the new field.
