# 28. A busy mirror looks dead

State: fixed

**Found by** a model that tried 0.5.0 as a mirror's operator would.

**How it showed** Beside 500 slow downloads, `/healthz`, `/metrics` and `/status` gave 503, and nothing was logged.

**Cause** Monitoring counted as reading.

**Fix** It is a class of its own, with places that neither readers nor mirrors can take. Turning a request away is logged once a minute, and is a problem in `/status` for as long.
The limit of 468 downloads is a separate matter.

**Test** `TestAFullServerAnswersMonitoringAndSaysThatItIsFull`, seen to fail without the fix.
