# A key from a pipe is read twice

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The admin's commands refused a sound key that came as `--key <(...)`.

**Cause.** They load the key to check its role, and again to connect. The pipe was empty by then. Mirrors and caches do the same.

**Fix.** `config.ReadFile` reads a pipe once for each process, which covers every key and config file.

**Test.** `TestAPipeGivesItsTextEachTime`

**Cost.** A reload doesn't read a named pipe again. No notes can be kept beside `/dev/fd/N`, so `takedown` warns, and waits for a mirror.
