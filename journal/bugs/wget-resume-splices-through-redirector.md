# Wget resume splices through redirector

State: fixed; that a path which may change can't be resumed blindly is a limit

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** `wget -c --content-disposition` through the redirector exits 0 with a file that is part old image and part new.

**Cause** internal/read/redirector/http.go, redirect. With that flag wget asks the redirector with HEAD and no Range, and sends its Range only to the mirror. The redirector adds "?no-resume" for aria2 alone, though it knows that the path has changed.

**Fix** By a model. Every client's redirect gets `?no-resume` unless the path is shown unchanged. At first wget then saved the query in the file's name, so the mirror now names the file.

**Test** `TestEveryClientIsKeptFromResumingAChangedFileAtTheMirror`, which fails on 0.6.0.

**Cost** A resume doesn't say what it began with, so one that began after the change is refused too. `TestKnownADownloadThatBeganAfterAChangeCanResume` shows that.

**Since 0.8.0** the redirector keeps no record of changes, and no URL has `?no-resume`. [Only write-once paths are resumed blindly](../immutable.md), and `TestOnlyAWriteOncePathIsResumedBlindly` replaces the tests above.
