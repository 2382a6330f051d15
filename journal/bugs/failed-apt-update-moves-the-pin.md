# Failed apt update moves the pin

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** After a failed apt update, the pin is on the new version and the index on the old, so an install gets 404 for a package that is still retained.

**Cause** the apt method of "slipway setup" moves the pin before the indexes are fetched.

**Fix** By a model. The method keeps earlier pins, and takes the one that has the hash in apt's request.

**Test** `TestAptInstallsFromItsIndexsVersionAfterAFailedUpdate`, which fails on 0.6.0.
