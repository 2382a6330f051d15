# `rotate` on a backup undoes a real takedown everywhere

State: fixed

**Found by** a model's independent test of the operator's tools. 0.4.0 forgets the order anyway.

**How it showed** A one-node origin was started on a backup from before a takedown. `takedown` blamed a thief and advised `rotate`, after which every server gave the file again.

**Cause** A rotation dismisses the old key's orders, and `rotate` didn't look at `admin.key.takedowns`.

**Fix** `rotate` refuses if the origin lacks an order that is in force in that file. The report of a misled mirror names `recover` first.

**Test** `TestRotateRefusesAnOriginThatLacksANotedTakedown`, seen to fail without the fix. The tester's script passes.

**Cost** `rotate` also refuses if that file is damaged.

**For the changelog** `rotate` refuses an origin that has lost a takedown which `admin.key.takedowns` has.

## In 0.8.0

The admin's key [signs each order](../warrants.md), so a mirror can tell it from a thief's without the notes. It keeps the order through the rotation, and the origin takes it back. `TestNoRotationOrRecoveryUndoesATakedownOrARevocation`.
