# `wget2 --chunk-size` mixes an older copy with the new file

State: fixed

**Found by** a model that tested the day's changes. 0.6.0 has it.

**How it showed.** Run again through the redirector with no `-c`, it exited 0 with the old file's start and the new one's end.

**Cause.** It keeps the chunks that the file on disk covers, and asks the mirror for the rest. [The fix of its endless loop](wget2-loops-for-ever-on-a-changed-link.md) wrongly held that it brings every resume to the redirector.

**Fix.** By a model. Its HEAD for a changed path gets 404, so it exits 8. It still mixes the file: whatever the HEAD gets, it next sends a GET that looks like any other.

| Also tried | Result |
|---|---|
| A 200 with no length for the HEAD | Mixed, exit 0. It asks the mirror for the length. |
| Redirecting the HEAD to the Metalink | Mixed, exit 0. It doesn't follow that. |
| `?no-resume` | It repeats the refused chunks for ever. |

**Test.** `TestWget2FetchesAChangedFileAndFailsToResumeIt`, seen to fail without the fix. `TestKnownWget2sChunksLeaveNoMixedFile` is expected to fail.

**Cost.** For a changed path, `--spider` and a new download with `--chunk-size` exit 8 too.

**Since 0.8.0** the redirector keeps no record of changes, and no URL has `?no-resume`. [Only write-once paths are resumed blindly](../immutable.md), and the redirector serves any other path to Wget2 itself, with no length for its HEAD, so it fetches the file whole. Refusing only the chunks made it ask for ever. `TestWget2sChunksLeaveNoMixedFile` now passes.
