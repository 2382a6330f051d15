# `setup` installs the key that was just replaced

State: fixed

**Found by** a model that read how a pin chooses the mirrors' version.

**How it showed.** Run again after a change of key, `setup apt` read the mirrors' older version, and exited 0 with the old key. Every later update failed.

**Cause.** It inspected the version that a pin would take. A pin moves at the next update, but what `setup` decides stays.

**Fix.** `setup` reads the newest version. It also reads the mirrors', and raises the floor to the newest only if that would have decided otherwise.

**Test.** `TestSetupsKey`, which also checks that an unrelated publish leaves the floor alone.

**Cost.** While the mirrors are behind, `setup` reads twice. With `--root` it has no floor to raise, so that machine's updates can fail until the mirrors have the new key.

**What failed, and wrong guesses.** Always raising the floor is simpler. But a Dockerfile runs `setup` and then installs, so every container would install from the origin on release day.
