# A resume from a Metalink left a mixed file

State: fixed

**Found by** the project's own manual, and reproduced by a model.

**How it showed.** aria2 exited 32, and left a file of full size that was half old and half new.

**Cause.** A Metalink's servers must give ranges, and the saved name was the same for both contents.

**Fix.** Unless the path is shown to have had no other content, the Metalink's name begins with the hash. A folder of that name [broke two clients](aria2-saves-the-metalink-as-the-iso.md). `?no-resume` URLs were tried first, and broke new downloads. Piece hashes were not tried: the redirector would have to download each whole image to make them.

**Test.** `TestDownloadersFollowALastingLinkAndNeverSplice`, which no longer excuses Metalinks.

**Cost.** Such a download is saved as `HASH-NAME`.
