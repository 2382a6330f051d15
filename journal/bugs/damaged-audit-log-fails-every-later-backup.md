# A damaged audit log fails every later backup

State: fixed

**Found by** a model that flipped a bit in each kind of object of the audit log.

**How it showed.** Once a volume was closed, each backup exited 6 after its whole timeout, and `verify` 7.

**Cause.** A backup wanted every volume whole, and a closed one is damaged by definition.

**Fix.** It keeps a tree of what can be read in the volume's place, and `recover` takes that. Each run tries for the whole again.

**Test.** `TestABackupKeepsWhatCanBeReadOfAClosedVolume`

**Cost.** After such a recovery, an old id that the index lacks is refused as lost.

Having the origin prune the volume was simpler, and was rejected. A passing read error would have cost a segment for good, and the next backup would have dropped what might be its last copy.
