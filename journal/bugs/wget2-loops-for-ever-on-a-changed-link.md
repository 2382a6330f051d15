# Wget2 never finished a path that had changed

State: fixed

**Found by** a model that tested clients and connectors. No release had it.

**How it showed.** With `?metalink` it fetched the file again and again. With `--chunk-size` it sent a mirror 10,000 requests a second. While trying twelve mixes of its flags, the fixer also found that `wget2 -c` exited 0 after its 412, with a partial file.

**Cause.** Wget2 2.2.0 makes no folder for a Metalink's file, and repeats a refused chunk without limit. Of the 4xx statuses tried (400, 403, 404, 409, 410, 412, 451), only 404 makes a GET fail.

**Fix.** By a model. [The name has no folder](aria2-saves-the-metalink-as-the-iso.md). Wget2 gets no `?no-resume`, since it brings `-c` to the redirector, which refuses that with 404. [Its chunks](wget2-chunks-mix-two-versions.md) are another matter. Mirrors keep their statuses, since a cache might give one client's 404 to all.

**Test.** `TestWget2FetchesAChangedFileAndFailsToResumeIt`, seen to fail without the fix.

**Cost.** The redirector goes by one more user agent.
