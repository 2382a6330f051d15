# A wget script that lists a folder twice is mixed

State: fixed

**Found by** a model that read the day's fixes, before the release. It was a regression from [one](wget-mirror-gets-new-sums-and-an-old-listing.md).

**How it showed.** It fetched `SHA256SUMS`, and then looked each image up in the listing. The second image was of the next version.

**Cause.** Any second listing after 3 s began a new visit.

**Fix.** By a model. Only a folder that was listed before the visit had read anything counts.

**Test.** `TestAScriptThatListsAFolderTwiceKeepsItsSums`, seen to fail without the fix, and the case.

**Cost.** A script that begins with a listing, and repeats it after 3 s, still [looks like two commands](command-that-looks-like-a-poll-is-mixed.md). A copy that follows that tool's other downloads within two minutes is as it was before either fix.
