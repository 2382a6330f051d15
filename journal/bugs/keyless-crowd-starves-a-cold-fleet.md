# A crowd of mirrors with no working key starves a new fleet

Found by accident, with 600 mirrors on real machines at `35c31db3`. A script stopped the origin before it had granted 383 of their keys, and then started all 600 on empty disks, with release day's load.

| For all five minutes of the run | |
|---|---|
| Each origin node | Sent 25 to 50 MB/s, all that its host could, and lost many packets |
| Mirrors with no grant | Fetched at about 0.3 MB/s each, and skipped versions |
| The three gigabit relays in `asia` that we looked at | Got under 0.2 Mbit/s, and didn't finish version 1 |
| The lead | Changed seven times, one of them at a planned freeze, and heartbeats were lost throughout |
| Publishes | Were acknowledged after 2 to 66 s |
| Clients | None of 57,191 sessions failed. Slipway's own took 1.3 s at the median, where 0.2 to 0.5 is usual. |

The likely cause, which wasn't traced: the origin [never refuses a mirror that has no working relay](../../docs/internals/fleet.md#when-the-whole-fleet-is-starved), and serves it as it does a holder.
So the holders got little, no relay had a version to give, and the crowd stayed at the origin. With every key granted, the same fleet was seeded within half a minute.

It is not fixed. A cure would have the origin send to its holders first. Until then, start the relays that have keys before any large number of mirrors that have none.
