# Other ways to get a publish to a majority

[publish-path.md](../../publish-path.md) has the results. Both patches apply to commit a74ae04.

- `serial.patch` builds the tree at the serial point, and lets followers fetch it when its entry arrives.
- `forward.patch` has followers fetch each uploaded megabyte at once.

`run.sh BINARY SCRATCH_DIR` times one build. `acknowledge.sh` does so with a distant publisher, for [origin-intake.md](../../origin-intake.md).
