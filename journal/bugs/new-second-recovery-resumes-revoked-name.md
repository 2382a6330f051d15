# A second recovery resumes a key whose name was revoked

State: fixed

**Found by** a model's reading of the code, and then shown by a test.

**How it showed** The admin recovered from a backup that was older than a grant, revoked that name, and then recovered from a newer backup. `grant resume --all` put the key into force.

**Cause** `revoke` noted only the key that the running origin had for the name.

**Fix** `grant` notes each key in `admin.key.granted`, and `revoke` notes all of the name's as revoked.

**Test** `TestANameThatWasRevokedOnAnOlderBackupStaysRevokedOnANewerOne`, seen to fail without the fix.

**Cost** One more file beside `admin.key`, and a warning from `grant` if that place is read-only. A key that 0.4.0 granted is not in the file: revoke its name again after the second recovery.

**What failed, and wrong guesses** Noting the name alone would also end a key that it is granted later, and notes that are joined from several machines have no order.

**For the changelog** Keep `admin.key.granted` with `admin.key`.

## In 0.6.0

`admin.key.granted` is gone. From a backup alone no publisher is resumed unless it is named, which `TestANameThatWasRevokedOnAnOlderBackupIsNotResumedUnnamedOnANewerOne` checks.
