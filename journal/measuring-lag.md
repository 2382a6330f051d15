# Measuring lag without fooling ourselves

The headline is a p99 over 42,000 (publish, mirror) pairs, taken on a machine that also runs the 600 mirrors. The instrument has to be
cheap, right about bytes, and unable to flatter the product.

## Checking content with no copy

A reader must know what version N should hold. Keeping copies doesn't scale to 20 GB times hundreds of versions, and passing a history
from the publisher to the load generator ties together two programs that run on different machines. A history of changes also grows.

The way out was to make changes commute. The nth small change touches the same packages whatever routine changes came between, so a tree
is named by its seed, its scale and three counts. That line is the first of the index, and the load generator derives everything from it.
The price: no change deletes or renames a path, so the stand-in doesn't exercise those.

A routine change leaves the packages alone, so a session that mixed two versions could still find every package right. Each session
therefore ends by reading `serial`, which differs in every version.

## The reader

| Option | Verdict |
|---|---|
| Read mirrors' logs or `/status` | Takes the product's word |
| The product's own long poll | Cheapest, but part of what is being tuned, and not in the public contract |
| Poll `/latest`, then check a random range of the payload | Chosen |

Only the last was built. It polls only mirrors that lack an acknowledged publish, and not before the link could have carried the bytes.
With 100 mirrors and no clients the whole lab process took 0.27 cores, before that second saving. With 600 mirrors and the client load it
took 1.25. Every error is towards a longer lag.

## Is the shaping right?

rsync served as the check, since its cost can be worked out. With no tiers, 100 mirrors and an 11 MB change, the origin's link counted
982 MB in 8.5 s: 92% of 1 Gbit/s. In tiers of four with 40 mirrors the p99 was 2.3 s, against about 2.0 s on paper (0.35 s from the
origin, 0.7 s through a 500 Mbit/s uplink, 0.9 s into a 100 Mbit/s link).

The same check exposed waste in Slipway before it relayed. Seeding 15 MB to 600 mirrors took 183 s, where the origin's link allows 72 s.
The cause was not traced. The suspect is mirrors racing three origin nodes that share one link.

## rsync's best settings

40 mirrors, fan-out 4, three routine publishes, on a machine that was busy with other work:

| Flags | p50 | p99 | Copies from the origin |
|---|---|---|---|
| `--whole-file` | 1.46 s | 2.38 s | 4.40 |
| `--no-whole-file` | 1.40 s | 2.22 s | 4.01 |
| `--whole-file` with zstd level 1 | 1.40 s | 2.28 s | 4.17 |
| `--whole-file --inplace` | 1.51 s | 2.40 s | 4.40 |

Deltas save the 1 MB index and spend CPU searching 10 MB of noise. `--whole-file` is the default on the guess that CPU is scarcer at
600 mirrors; a comparison should run both and quote the better. OSTree's p99 on the same fleet was 3.4 s, of which 0.35 s is its commit.

## Wrong first guesses

- **Seed, then shape.** It is quicker, but mirrors measure their links when they join, so they would have been placed by rates that they
  didn't have. Links are now shaped first.
- **Overlay an OSTree commit with `--tree=ref`.** That compresses every unchanged file again: 0.54 s for a one-line change, against
  0.03 s with `--base`. It had put OSTree's p99 at 4.1 s, an unfair figure that only a suspicious acknowledgement time gave away.
- **Check OSTree by reading the file back.** `ostree cat` of 10 MB for each mirror took the lab to 1.1 GB of memory at 40 mirrors. It now
  reads the first bytes; the pull has already verified the checksum.
- **Check and prune a peer's mirror after each update.** In a burst the next update waited for both, and the wait counted against the peer. They now give
  way, up to seven times running. With one OSTree mirror and 30 small changes 150 ms apart, p99 went from 0.30, 0.49 and 0.41 s to 0.27, 0.28 and 0.29 s.
  With eight mirrors on two cores the tool's own CPU hid any difference.

## Leaving nothing behind

Named namespaces and a data folder in `/dev/shm` outlive a killed run, with tens of gigabytes of memory. The lab instead runs itself again
in new network and mount namespaces, holds each host's namespace by a file descriptor, and mounts its own tmpfs. After `kill -9` only an
empty mount point remains.

That was wrong for grandchildren: the kernel's signal at a parent's death reaches only the child, so an rsync daemon's forks lived on. Signalling
process groups mends an orderly end, but not a killed lab. The run is now also the first process of its own namespace, which the kernel empties when it ends:
of 38 rsync processes, none was left after SIGINT or SIGKILL.
