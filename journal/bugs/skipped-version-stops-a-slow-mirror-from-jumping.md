# A skipped version stops a slow mirror from jumping

State: fixed

**Found by** a model that ran 200 mirrors on real machines, on 0.8.0. Two of 32 slow ones showed the same progress for ten minutes.

**How it showed.** A slow mirror went on fetching a deleted image, and its progress stood still.

**Cause.** The transfer's monitor itself scanned the newest version, with no deadline. The relays had skipped that version, so its nodes never came.

**Fix.** Scans run beside the monitor, one at a time. One of a superseded version is given up once it has got no further for 2 s, a time that doubles with each that is given up in a row. To cancel at every new version would never let a long scan finish in a burst, and a plain deadline would cut a first copy's.

**Test.** `TestAVersionWhoseNodesNeverComeDoesNotKeepAMirrorFromJumping` in `internal/mirror`.

**Cost.** A jump comes up to a second later, since the monitor looks at a scan twice a second.
