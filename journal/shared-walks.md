# Disclosure walks share their folders

## The problem
All that a new origin node fetches is private until a walk marks it. Each version started a walk, and while the first was under way each had the whole tree to mark, with its own list of folders.
They slowed each other, so ever more ran: a profile showed 310, and 2.7 GB.

## The options
| | For | Against |
|---|---|---|
| Store a committed version's objects as public | No walk on a new node | A lost index starts the same walks. The fetch would have to know why it runs, and a mistake ends an embargo. Not built. |
| Three walks at once, and one queued (`experiments/three-walks.patch`) | Bounds memory | On a new node all three go through the whole tree, and each later fix waits for them. Built, and dropped after reading it, unmeasured. |
| **One list of folders, which says whose each is** | Each folder is listed once. A fix marks its own objects at once. | A second pass |

A walk passes over the other walks' folders. It can't rely on them, since their trees may expire half marked. So it waits until it is the oldest, and goes through its tree again, which then costs little.
A waiting walk is a goroutine and the few folders that its version changed.

## Measured
2 million files in 500,000 folders. Three nodes and the publisher shared four cores of a busy Xeon. One follower's disk was emptied, with a version a second. Once it was back, four to six small versions a second were published, and each new file was read from it by hash.

| | Versions | Peak memory, MiB | Reads that failed or took over 5 s |
|---|---|---|---|
| 0.7.0, one run of 60 s | 264 | 1,510 | 262 |
| Now, 60 s | 244 | 427 | 0; the slowest took 4.2 s |
| Now, 120 s | 674 | 406 | 0; the slowest took 3.2 s |

The slowest reads weren't traced. A likely cause is that the early walks each take a share of the folders that the first has yet to list, and mark that in tree order.
