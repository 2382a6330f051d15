# `stage remove` of a folder reads the head

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** Taking one staged file out of a folder of 200,000 cost the origin 1.45 s of CPU, and later commands 1.85 s more.

**Cause.** The folder was sent as a deletion from the preview, and the revision listed each of the head's files.

**Fix.** The command sends only the stage's own changes. The case then cost 10 ms, and 480 ms for an addition, a show and the landing.

**Test.** `staged_take_out_deletion.txt` checks that the revision names no other path. It fails on 0.8.0, though at an earlier line.

**Cost.** A file that is added to the folder while the command runs stays.
