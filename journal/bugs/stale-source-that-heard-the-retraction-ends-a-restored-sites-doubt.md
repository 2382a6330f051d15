# A stale source that heard the retraction ends a restored site's doubt

State: fixed

**Found by** a model that read the changes to mirrors' witnesses. 0.8.0 has it too.

**How it showed.** A site left a source that had gone stale, offered version 3 from another, and was rolled back with its settings. The old source had the retraction, and `/latest` gave 1 all the same.

**Cause.** If no witness vouches, a site takes the newest version that its sources know of as the most that it can have offered. That holds only if it had no others, and it never looked at what the witnesses had said.

**Fix.** It asks them first. The sources' newest is no bound if anyone has heard more from the site, or a retraction.

**Test.** `TestAStaleSourceThatASiteHasLeftEndsNoDoubt` in `internal/mirror`.

**Cost.** Such a site gives 503 for `/latest` until it has word of the origin. Behind an air gap that never comes, and it needs `--trust-own-disk` once. So does a new copy of an image there, if another copy has retracted their name.
