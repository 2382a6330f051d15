# A crowd of mirrors with no working key starves a new fleet

State: partly fixed (the relays now finish, but they and publishes still share the origin's link evenly with the crowd)

Found by accident, with 600 mirrors on real machines at `35c31db3`. A script stopped the origin before it had granted 383 of their keys, and then started all 600 on empty disks, with release day's load.

| For all five minutes of the run | |
|---|---|
| Each origin node | Sent 25 to 50 MB/s, all that its host could, and lost many packets |
| Mirrors with no grant | Fetched at about 0.3 MB/s each, and skipped versions |
| The three gigabit relays in `asia` that we looked at | Got under 0.2 Mbit/s, and didn't finish version 1 |
| The lead | Changed seven times, one of them at a planned freeze, and heartbeats were lost throughout |
| Publishes | Were acknowledged after 2 to 66 s |
| Clients | None of 57,191 sessions failed. Slipway's own took 1.3 s at the median, where 0.2 to 0.5 is usual. |

With every key granted, the same fleet was seeded within half a minute.

**Cause** A model traced two, in the simulator and the lab. The origin [never refuses a mirror that has no relay](../../docs/internals/fleet.md#when-the-whole-fleet-is-starved), but it counted those copies against its ration.
So the crowd used up every object's copies, and the holders were refused their shares for minutes. No relay had a version to give, and the crowd stayed at the origin. The other cause is that the crowd fills the link.

**Fix** Of the first only. Copies for a mirror that knows of no relay are counted apart, and not against shares. A mirror whose relays have failed gives its number with `relay=alone`, and counts as before.

| One run each; s until the last relay has the version | Before | Now |
|---|---|---|
| Simulated: 12 relays, 100 keyless mirrors, 30 MB. With no crowd it takes 4.5. | Over 120 | 17 |
| [Real processes](../experiments/cold-start/lab-crowd.patch): 12 relays, 36 keyless mirrors, 16 MB, three nodes in three regions on 40 Mbit/s each | The run had not ended after about 130 | 24 |

**Test** `TestMirrorsWithNoPeersLeaveTheHoldersTheirCopies`, and the limit of 30 s in `TestKnownAKeylessCrowdDoesNotHoldUpAColdFleet`, whose expected failure is what remains.

**What remains** In that last run the first two publishes took 13 and 7 s, and the origin sent 26 copies. With under eight relays nothing is rationed, so the fix changes nothing: six took about 40 s beside a crowd, and under 10 without.

**What failed**

- [Serving the crowd as readers while holders fetch](../experiments/cold-start/crowd-as-readers.patch) changed nothing: 27 to 45 s, against 38 to 40. Classes matter only once the server finds its link full, which takes twelve responses under way.
  A mirror's requests to the origin are so small that each reply fits in its socket at once, so the server counted none. That also leaves replication unprotected. A cure must count what the sockets hold.
- Keeping the copies of every mirror that may not be refused apart made a starved fleet take 8.2 copies, against a limit of 8. Those that are only cut off do pass objects on.

**Cost** An origin node holds up to 10 MB more of counts while such mirrors copy from it. Mirrors of 0.8.0 that are cut off give no number, so a starved fleet of those may take most of a copy more.
