# The Compose recipe refuses CRLF files

State: fixed

**Found by** a model that ran typed and saved variants of the settings, on 0.8.0.

**How it showed.** `repo.toml` and a key with CRLF line ends worked as files, but not through `env:NAME`.

**Cause.** `$(cat FILE)` drops the last line feed, and leaves its carriage return.

**Fix.** The reader of a variable puts it back.

**Test.** `TestAVariableFromACRLFFileReadsLikeTheFile` in `internal/base/config`.
