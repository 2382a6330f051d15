# rclone can't download a large file at the redirector

State: fixed

**Found by** a model that followed up a lead.

**How it showed.** A new copy of a 300 MB image that isn't write-once got 412 on every try.

**Cause.** Above 250 MiB rclone fetches several ranges at once. They name no content, so each is a blind resume.

**Fix.** The redirector leaves the length out of its answer to rclone's `HEAD` for such a file. rclone then takes it in one stream.

**Test.** `TestRcloneIsNotToldALengthThatItWouldSplit`, and the case with the real rclone.

**Cost.** rclone lists such a file's size as unknown, and compares only its time. A lower `--multi-thread-cutoff` still gets 412.

**What else was weighed.** Letting rclone's ranges through would splice a file that is replaced in mid-copy, since a visit moves when all that it has read is asked for again. Allowing it for files that are an hour old would splice on a laptop that sleeps in mid-copy.
