# Uplinks learnt from children's speeds

`learnt.patch` applies to commit `ce837f7`. It steers first copies with no probe: a relay's uplink is inferred from how fast its children's backlogs shrink.
Its constants can be set from the environment (`knob.go`). It lost to one probe at the start of the copy: see [cold fleets](../../cold-fleet.md).
