# Three ways in which SIGHUP left a mirror unusable

State: fixed

**Found by** a model's independent test of the mirror.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A renewal during a slow start was never loaded. | The certificate was read before the store opened, and SIGHUP ignored until after. | The signal is kept from before the settings are read. | `TestAHangupDuringAMirrorsStartIsNotLost` |
| A chain that was cut short replaced a whole one. | `crypto/tls` skips a PEM block that it can't decode. | Each certificate that begins must decode. | `TestAMirrorSpeaksHTTPSAndRereadsItsCertificate` |
| After `upload_limit = "1B/s"` was corrected, a download stayed stuck. | A paced write of 512 bytes sleeps out its time. | A limit under 1 kB/s is refused. | `TestAReloadChangesEachLimit` |

**For the changelog** A mirror refuses an upload limit under 1 kB/s.
