# The fleet: a planned tree, pulled

## The problem

A 10 MB publish to 600 mirrors takes 49 s of the origin's 1 Gbit/s. rsync in hand-placed tiers takes 4.0 s, because each tier
waits for the whole change. The floor is 0.84 s, the time that 10 MB takes on a 100 Mbit/s link.

On paper the standard fleet has little to spare. Its 420 fast mirrors need 42 Gbit/s to be fed at once at 100 Mbit/s. The 120
gigabit relays have 60 Gbit/s of uplink, and the other 216 have 11 between them, too little for even one child each at full speed.
So the gigabit relays must carry four children each, in five levels, and every level must run at the same time.

## Options

| Design | Why or why not |
|---|---|
| Push down a tree | No request round trip. But a relay must know what each child lacks, catching up needs a second path, and a mirror behind NAT must hold a stream open. Not built. |
| **Pull down a tree, with requests that wait** | Chosen. The announcement carries the changed manifest nodes and is passed on before any content. All levels then send their requests at about the same time, so pulling costs one round trip in all, not one a hop. Failing over is the same request to another server, and first copies use the same code. |
| Stripes over eight trees | Built. 1.41 to 2.28 s against the tree's 1.13 to 1.16 s at 60 mirrors: see [the rival](fleet-rival.md). |

The first run of the tree, at 60 mirrors, gave a p99 of 1.06 s with 4.1 copies from the origin.

## Knowing the links

The plan needs each link's capacity, and nobody may configure it.

- **Watching real transfers** was rejected on paper. Under cut-through a gigabit relay below a slow one receives slowly and so
  sends slowly; the tree would need many publishes, minutes apart, to find it.
- **Probing the origin** measures the origin's link if many do it at once, and takes minutes if they queue.
- **Probing a booked reference** was chosen. The origin is the first reference, and each fast relay that it finds becomes another.

Measuring turned out to be most of the trouble, and has since been [done another way](link-rates.md).

| What went wrong | How it showed | Change |
|---|---|---|
| Two probes for everyone, 16 at a time, in no order. A relay that awaited its second couldn't be a reference. | At 600 mirrors measuring took over 90 s. Meanwhile the p99 was 4 to 6 s, no better than rsync. | Unmeasured relays go first; leaves probe once; one in 20 may probe at a time. Simulated, the fast ones are done in 29 s. |
| An unmeasured relay was assumed good for three children. Most are good for none. | The same runs. | Assume the median of those measured. |
| A relay's other uploads were added to its probe, counted as the kernel took them. | 50 Mbit/s read as 117 and 180. Its child took 1.9 to 2.5 s on every publish and was the p99. | Only other downloads are added. |
| Many connections for a small round overflowed a slow link's queue. | With real delay, 10 Mbit/s read as 1. | Connections grow with the round. |
| Then few connections measured only slow start. | 1,000 Mbit/s read as 9 to 70. | A round that may be slow start is made again. Downlinks still read 34 to 98 for 100, so the plan aims at a good figure from the median's class. |
| Only slow transfers raised doubt. | On real machines a link that read low stayed low. | Fast ones do too. This was not rerun there. |

## Wrong guesses

- **That the links would be the limit.** At 600 processes on 32 cores it is CPU. Hashing was expected to lead and was 4% of the
  profile; allocation, wake-ups and page faults were most of it. See [a relay's CPU](relay-cpu.md).
- **That changing a parent costs one connection.** It does between publishes. In a long copy it costs the tree: see
  [real machines](real-machines.md).
- **That a failure's cost would be the hard part.** With a tenth of the relays and the leader killed mid-publish, the first run at 80
  mirrors had a p99 of 1.7 s, and 2.3 s with the relays stopped instead. Complaints are sent only after two benchings in a row, because
  a stall passes down a whole branch and every child would otherwise blame an innocent parent.
- **That a 600-mirror run could share a machine.** Beside other work, at a load of 114, it collapsed: elections, 48 copies from the
  origin and a median of 55 s. When every source is slow, every mirror ends up at the origin, and nothing there turns them away.

## What it costs

- A probe moves up to about 100 MB on a very fast link, on joining and once a day.
- Each mirror keeps two long polls open and checks in every 10 s: 0.5 MB a publish from the origin at 600 mirrors, simulated.
- With no gigabit class the tree is slow (5.0 s at 60 mirrors), and so were the stripes (5.4 s).
