# A following export goes on serving a taken-down file

State: fixed

**Found by** a model's independent test of the export, by reading.

**How it showed** The manual promises seconds, and in three cases the file stayed in the served tree for longer:

| The order came | The file stayed |
|---|---|
| While `adopted` was being searched for an earlier order | Until all of that was read, which is hours for an excluded architecture |
| In the last 5 s of an update that failed | Until the retry, up to 5 minutes |
| While the export waited for news from a server that had frozen | Until that wait timed out, over 25 s |

**Cause** Only the download and the pause listened for orders, and the pause took those that it found at its start as obeyed.

**Fix** The search and the wait listen too, and new orders outrank any failure. With no file withheld, as after a rotation that drops the only order, `adopted` isn't read at all.
The search runs beside the updates, so new versions don't wait for it either. A single run of the command switches first, and ends when the search has.

**Test** `TestNothingWaitsForASearchOfTheAdoptedFolder`, `TestATakedownDuringAFailedUpdateDoesNotWaitForTheRetry` and `TestATakedownDoesNotWaitForASilentServer`, seen to fail without the fix.
