# rclone can't download a large file at the redirector

State: no safe fix; a limit, as for any blind resume

**Found by** a model that followed up a lead.

**How it showed.** A new copy of a 300 MB image that isn't write-once got 412 on every try.

**Cause.** Above 250 MiB rclone fetches several ranges at once. They name no content, so each is a blind resume.

**A fix that was undone.** The redirector left the length out of its answer to rclone's `HEAD`, so that `rclone copy` took one stream. But [`rclone mount` then cut the file](rclone-mount-silently-cuts-a-large-file.md), in silence, and the two send the same request.

**What else was weighed.** Letting its ranges through would splice a file that is replaced in mid-copy, since a visit moves when all that it has read is asked for again. Allowing them for files that are an hour old would splice on a laptop that sleeps in mid-copy.

A write-once path, `/v/N/` and `--multi-thread-streams 0` all work.
