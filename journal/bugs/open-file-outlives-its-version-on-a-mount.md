# An open file on a mount outlived a recovery or a takedown

State: fixed

**Found by** the project's own journal.

**How it showed.** A reader that had a file open went on getting its cached bytes.

**Cause.** The kernel was told to keep a file's attributes for a year, and so never asked again.

**Fix.** They last a minute. The kernel then asks before a read, and is refused. Invalidating its pages was rejected, since a notification can hang a killed mount for good, and direct I/O since it gives up the cache and shared mappings.

**Test.** `TestACachedVersionGoesStaleOnceARecoveryGivesItUp`. On a real mount, a read 62 s after a takedown gave `EACCES`, where 0.6.0 gave the bytes.

**Cost.** Listing 50,000 files with their sizes again after a minute took 3.2 s, against 0.2 s, in one run on a busy machine. The first listing is unchanged. Mapped pages stay.
