# A narrow key spread a release's stage in advance

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** A key held to contrib makes and spreads stage f44 first; the admin's later `publish --stage f44` of a release exits 0 with no warning and its files are public on mirrors at once.

**Cause.** The grant was checked at the spread, against what the stage held then.

**Fix.** The stage keeps its spreaders' prefixes, and refuses an addition outside them until a wider key spreads it.

**Test.** `TestASpreadDisclosesNothingOutsideItsSpreadersGrant`.

**Cost.** A field in the state, from cluster version 5. A stage that was spread before that has no such bound.
