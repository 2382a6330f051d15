# Doubting a lopsided reading

`doubt.patch` applies to commit `2b45e8b`. An uplink that reads under a third of the downlink in mid-copy is taken to be typical.
It gained nothing that could be measured, and overrates links that really are lopsided: see [cold fleets](../../cold-fleet.md).
