# A new redirector misses a change that is older than every retained version

State: open

**Found by** the project's own manual.

**How it showed.** A download that was begun before the change, and so over 48 hours ago, is resumed blindly through a redirector that never gave the old content. The file is spliced.

**Cause.** The request doesn't say what it began with, and no version or record that the redirector can read has the old content.

**Fix.** None. Refusing unless the search reaches version 1 would end every `curl -C -` in any repository older than its retention, which [was found to be a bug](redirector-refuses-resumes-with-origin-down.md) when it happened by mistake. The origin's permanent record knows, but needs a key, and the redirector must work with none and with the origin down. A bit in each manifest entry would do, at the price of a new format.

**Test.** `TestKnownANewRedirectorRefusesAResumeAcrossAnExpiredChange`, expected to fail.

**Cost.** None.
