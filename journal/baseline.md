# The baseline

The tag `baseline` is commit `b5cd1dc02e591bc28bc5971b8ae5af0c6277f61f`. It works from end to end, but every mirror pulls from the origin.
These figures are the mark for later work. They are from a quiet 32-core AMD EPYC VM, with data in tmpfs, and today's lab driving the tag's binary.

## The fleet

600 mirrors and one routine publish, with clients. It ran once, while a fleet of 60 shared the machine; 11 cores were busy on average.

    slipway-lab fleet --binary BASELINE --seed-unshaped --retention 1h --count 1 --warm-up 0 --drain 130s

| | `baseline` | `65baa79`, three runs of 34 publishes |
|---|---|---|
| Lag p50, s | 79.5 | 1.26, 1.29, 1.39 |
| Lag p99, s | 84.7 | 1.51, 1.55, 1.72 |
| Origin's bytes for a publish | 10,026 MB: 1,003 copies | 42 MB: 4.2 copies |
| Origin's cores | 0.78 | 0.36, 0.38, 0.37 |
| Largest origin node, MiB | 705 | 180, 122, 119 |
| Sessions failed | 0 of 1,880 | 0 of 17,712 |

One copy for each mirror would take 49 s. The tag sends 1,003, with the origin's link full throughout. The cause was not traced; the suspect is mirrors
racing three origin nodes that share the link. It can't keep a schedule of a publish every 6 s, which is why it got only one.

## One origin, one mirror

    slipway-lab bench import copy free publish update scan --files 200000 --repeat 5 --binary BASELINE

| 200,000 files | Three runs |
|---|---|
| First import, s | 6.0, 6.4, 8.2 |
| Cold copy, s | 3.1, 3.5, 4.0 |
| Small publish, ms | 303, 361, 366 |
| By scanning, ms | 512, 473, 524 |
| Mirror update, ms | 7.5, 10.1, 9.9 |

At 2 million files it ran once, importing in 47 s and copying in 28 s. [Speed](speed.md#against-baseline) sets these beside later code.

## The peers

Their figures are in [one-machine-fleet](one-machine-fleet.md#release-030-and-the-peers). [`experiments/fleet-table`](experiments/fleet-table) has the scripts that
ran them, and the histograms of their lags.

- **rsync is at its best with `--whole-file`.** Deltas won at 40 mirrors. At 600 they more than doubled the CPU, and the p99 went from 4.1 s to 5.7 s.
- **OSTree can't keep the schedule on 32 cores.** Its first publish had a p99 of 10 to 11 s and its second 16 to 21 s. We had allowed a drain of 10 s,
  which was too short to see the last two arrive everywhere. The lone publish was added afterwards, as the figure that is kindest to it.

## Open questions

- **Why was the run with strikes slow before any strike?** Its warm-ups had a p99 of 2.7 and 3.1 s, where the three main runs began at 1.7 to 2.1 s.
  It settled for 35 s and not 45 s, was the first on a fresh VM, and ran the later commit `7b49eee`. The burst, on that commit with that pause,
  began at 2.0 s, which points to the VM's untouched memory. By the end every relay's uplink was measured to within a tenth.
- **What made the third main run slower?** The VM's cores waited 101 s in all for its host's, against 31 and 38 s in the other two.
- **Why 5.5 copies in the burst?** The excess over four is 0.36 MB a publish. The simulator puts check-ins alone at 0.43 MB for a routine publish,
  since every mirror checks in after a switch. That was not confirmed on the wire.
