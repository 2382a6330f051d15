# Expired apt pin reads another version

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** When apt's pinned version has expired, it asks the newest version for the old index's package, and fails with 404 Not Found.

**Cause** the apt method of "slipway setup" renews an expired pin under the old index.

**Fix** By a model. A file that no kept pin has gets an error that asks for an update.

**Test** `TestAptAsksNoOtherVersionForAnExpiredPackage`, seen to fail on 0.6.0.
