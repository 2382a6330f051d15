# 99. Opening a named pipe ignores a signal

State: fixed

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** `--tar` and `--paths-from` waited for a writer through SIGTERM.

**Cause** `os.Open` blocks, and heeds no context.

**Fix** `pathlist.Open` waits for either.

**Test** `TestAListThatIsAPipeWithNoWriterEndsWithItsContext`. Seen to hang without the fix. The case named-pipe-ignores-signal passes.

**Cost** None.

**For the changelog** A signal now ends a command that waits to open a named pipe.
