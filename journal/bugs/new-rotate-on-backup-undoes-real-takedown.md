# `rotate` on a backup undoes a real takedown everywhere

State: fixed (an order that no note beside `admin.key` has can't be told from a thief's)

**Found by** a model's independent test of the operator's tools. 0.4.0 forgets the order anyway.

**How it showed** A one-node origin was started on a backup from before a takedown. `takedown` blamed a thief and advised `rotate`, after which every server gave the file again.

**Cause** A rotation dismisses the old key's orders, and `rotate` didn't look at `admin.key.takedowns`.

**Fix** `rotate` refuses if the origin lacks an order that is in force in that file. The report of a misled mirror names `recover` first.

**Test** `TestRotateRefusesAnOriginThatLacksANotedTakedown`, seen to fail without the fix. The tester's script passes.

**Cost** `rotate` also refuses if that file is damaged.

**For the changelog** `rotate` refuses an origin that has lost a takedown which `admin.key.takedowns` has.
