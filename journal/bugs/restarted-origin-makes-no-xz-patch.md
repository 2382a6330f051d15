# A restarted origin makes no xz patch

State: fixed

**Found by** a model that tested patches on slow mirrors, on 0.8.0.

**How it showed.** After a rolling restart `/slow-patches` gave 503 until the next publish.

**Cause.** The maker knew the key only from the last publish that it had seen.

**Fix.** It asks for the current key.

**Test.** `TestARestartedOriginMakesXZPatches` in `internal/mirror`.
