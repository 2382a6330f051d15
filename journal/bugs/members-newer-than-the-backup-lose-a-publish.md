# Members newer than the backup acknowledge an old publisher

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** A publisher on 0.4.0, with the new `repo.toml`, lost its publish to them.

**Cause.** Such a publisher doesn't show the recovery's key list.

**Fix.** The origin refuses publishers from before 0.6.0, and the client shows the list before any upload.

**Test.** `TestAPublisherFromBefore060IsRefused`, `TestMembersNewerThanTheBackupAcknowledgeNothingUnderTheNewRepoToml`

**Cost.** Those publishers must be upgraded.
