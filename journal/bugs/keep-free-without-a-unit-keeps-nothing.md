# `keep_free` without a unit keeps nothing

State: fixed

**Found by** a model that ran typed and saved variants of the settings, on 0.8.0.

**How it showed.** `keep_free = 50` kept 50 bytes free, with no word.

**Cause.** A bare number is bytes, and this setting had no least value.

**Fix.** Mirrors, caches and redirectors refuse less than 1 MB.

**Test.** `TestRoomToKeepFreeNeedsAUnit` in `internal/serve/quota`.
