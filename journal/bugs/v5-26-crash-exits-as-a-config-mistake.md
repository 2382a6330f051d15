# systemd never restarts a server that has crashed

State: fixed

**Found by** a model's test of 0.5.0.

**How it showed** A node that was refused memory ended with "fatal error" and exit 2, after which all three units forbid a restart.

**Cause** Go exits 2 after any panic or fatal error, and Slipway does for a mistake in the config. The units had been tried only with SIGKILL.

**Fix** The units set `GOTRACEBACK=crash`, so the runtime ends by SIGABRT. `LimitCORE=0` keeps the keys out of a core file; systemd-coredump(8) says that it obeys that limit.

| Option | Why not |
|---|---|
| Another exit code for usage | Scripts rely on 2 |
| `recover` in `main` | Misses other goroutines, and fatal errors |
| `debug.SetTraceback` in the program | Misses a crash before `main`, and leaves core files where nobody has set a limit |
| Restart after every exit | A unit with a bad config would never show as failed |

**Test** `TestTheUnitsRestartACrashButNotAMistakeInTheConfig` runs the program in each unit's environment, and was seen to fail without the setting. It doesn't run systemd.

**Cost** A crash logs every goroutine. A unit that was copied from an earlier release needs both lines.
