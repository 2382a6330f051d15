# A large stage lands over rot

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** A stage of 270 MB landed with a file that no server could give.

**Cause.** Content that was already stored was trusted on the index's word, or on a read of up to a day before.

**Fix.** It is read back before the version relies on it (`origin/readback.go`).

**Test.** `origin/readback_test.go` and `origin/stageguards_test.go`

**Cost.** A revert, copy or landing takes as long as reading its content.
