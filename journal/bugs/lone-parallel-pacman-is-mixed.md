# A lone pacman with parallel downloads is mixed

State: fixed

**Found by** a model that compared the redirector with what the real tools send.

**How it showed.** With `ParallelDownloads = 5`, about one machine in six got one database of each version, and pacman exited 0.

**Cause.** pacman was taken to ask in order. An update that began with the last one's last database passed for a retry, and the visit ended at its other database.

**Fix.** By a model. [The new rules](../visits.md) assume no order. The databases are held until all the changed ones have been asked for.

**Test.** `TestRecordedCommandsAreWholeAndFresh`, in which 0.8.0's rules mix this tool's commands.

**Cost.** pacman has the same User-Agent without that setting, and is then a command behind when several of its repositories change.
