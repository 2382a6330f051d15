# An origin that is lost in a burst takes every deleted package with it

State: fixed

**Found by** a model that recorded clients under bursts and faults. 0.8.0 passes.

**How it showed.** After the origin died in a burst, every package that had been deleted earlier got 503 until it was back.

**Cause.** The history had listed versions that it could no longer compare. Past one of those it refused any older find, since that version might have had other bytes under the name.

**Fix.** By a model. Only a version that is known to have had the name, and can't be read, ends the search. One that was never compared only keeps a missing package from being called 404.

**Test.** `TestWithTheOriginDownAPackageIsFoundBehindALongBurst`, seen to fail without the fix, and the case.

**Cost.** If a name was reused and deleted again within those unread versions, the older file is given. Reused names are outside the promise.
