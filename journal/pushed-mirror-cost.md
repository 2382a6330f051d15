# What a pushed mirror's CPU goes to

## The problem

The [push](coded-push.md) costs a fast mirror about half as much CPU again as asking did. On a quiet 32-core machine, a routine publish took a leaf 0.195 s against 0.115, and a gigabit relay 0.35 against 0.24.
No real mirror notices that, with a publish every few minutes. But 600 mirrors on 32 cores are bound by CPU, and there the lag's p99 rose from 2.3 s to 4.1.

## The profile

`perf record -e cpu-clock -g` ran over `slipway-lab fleet --internet --mirrors 12 --interval 3s --count 14 --sessions 0`, once, on eight busy cores. These are shares of the three mirrors that sent nothing, and of the three that sent most.

| Share of CPU, % | Sent nothing | Sent most | New with the push |
|---|---|---|---|
| Sending shreds | 0 | 22 | In place of sending objects |
| Reading lanes, with the kernel's TCP | 16 | 9 | Two fifths more bytes here, in smaller reads |
| Hashing each shred, and its proof | 11 | 7 | Yes |
| Decoding, of which inverting the matrix | 6, 5 | 8, 4 | Yes |
| Decrypting | 3 | 2 | Yes |
| Hashing each object | 15 | 11 | |
| Writing, collecting, rearranging and summarizing packs | 11 | 8 | |
| Go's scheduler and its monitor | 13 | 9 | More wake-ups |
| Allocation and collection | 8 | 8 | In part |

My guess had been allocation, since each shred gets its own 14 kB and memory had doubled. It is under a tenth. The profile is flat: nothing new is over 11%.

## Options

None was built. The gains are read off the profile.

| Option | At most | Why not |
|---|---|---|
| Trust the ids in a signed bundle, and don't hash its objects | 15% | A stolen online key, or wrong parity, could then put other bytes under an id. That would outlast a rotation, and poison every later version with that file. |
| Check shreds only in a mirror that relays, and objects alone in a leaf | 11% | A leaf could no longer tell which feeder lied, and one bad shred would spoil a whole group. |
| Solve only for the missing shreds, not the whole matrix | 5% | It needs a decoder of our own beside the library's. It is a few milliseconds of lag. |
| Free a leaf's shreds once they are stored | No CPU; 32 MiB of heap | They go after 10 s anyway, so it shows only when publishes are seconds apart. |

All of them together would not bring 600 mirrors on one machine back to 2.3 s. We kept the push, since on lossy paths and with cores of their own the same mirrors are served much sooner.
With 24 of them the p99 went from 1.50 s to 1.23, and at four times the loss from 7.9 s to 1.7. Those are single runs; [the performance page](../docs/internals/performance.md) has the repeated ones.
