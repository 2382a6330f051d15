# A slow mirror throws its patches away

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** After a restart, a mirror at 1 Mbit/s fetched each patch and then the whole file too: 4.8 MB in place of 0.8 MB.

**Cause.** It assumed 10 Mbit/s until a large sync with no patch, and gave up each patch when the whole file would have come at that rate.

**Fix.** A sync whose patch came too late measures the link too.

**Test.** `TestAMirrorLearnsThatItsLinkIsSlowFromAPatchThatCameLate` in `internal/mirror`.

**Cost.** The first large patch after a restart may still be wasted.
