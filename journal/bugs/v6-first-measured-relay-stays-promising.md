# The first relay to be measured stays a holder among faster ones

State: fixed

**Found by** a model that reviewed the tests which changed when plans replaced the mesh. One had lowered its weak holder's claim from 14 MB/s to 11.

**How it showed** With the claim back at 14 MB/s, that relay was still a holder a minute later, among 39 that claimed 30.

**Cause** A claim is held against the region's median, which is zero until most relays have been measured. The first to report met only the floor of 13.75 MB/s, and was promising from then on.

**Fix** A promise that rests only on a downlink is judged again at each report.

**Test** `TestAHolderFromBeforeAnyMeasurementMustEarnItsPlace`, with its earlier claim, seen to fail without the fix.

**Cost** None measured. A new leader doesn't know what a saved promise rests on, and keeps it.
