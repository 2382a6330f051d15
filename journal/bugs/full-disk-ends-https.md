# A full disk ends HTTPS

State: fixed

**Found by** a model that tested HTTPS on mirrors, on 0.8.0.

**How it showed.** Each renewed certificate was thrown away, and HTTPS failed when the old one ended.

**Cause.** autocert gives a renewal up if its cache can't save it.

**Fix.** The cache keeps in memory what it can't write, tries again every minute, and says so in `/status`.

**Test.** `TestACertificateThatCannotBeSavedIsStillUsed` in `internal/serve/host`.
