# Recounts, and what a seal may be trusted for

## The problem
A sealed node promises that its children are present and counted. In 0.4.0 two things broke that promise and left the seal standing. A takedown set an object's count
to zero on the origin's word that nothing else used it, though the origin sees only its own retained versions. And a lost pack flagged its entries, but left the trees
above them sealed. Bugs 1, 2, 35 and 36 follow.

## The options for a takedown
| | For | Against |
|---|---|---|
| Have the origin search more: pending publishes, the record | Small | It can never see a mirror's older versions |
| Recount everything | One mechanism, already safe against crashes | Tried first, and undone: see below |
| **A census:** read every sealed node, and correct only the withdrawn objects' counts | Writers carry on, and the index isn't rewritten | A second mechanism |

The recount for every order passed all the known cases. A model that tested it then found three regressions from 0.4.0. Publishing stopped for 12 to 28 s with 2 million files, and
once the leader was deposed. On a full disk the rewritten index ate the reserve, for good. And one rotten node took every version above it off offer.

The census rests on one fact: a new order only makes old counts too high, which is safe. So the order takes effect at once, and the collector corrects the counts before it frees anything more.
With 2 million small files, on four cores of a busy machine, census and erasure took 2.8 s. On three real origin nodes the slowest publish beside it took 0.2 s.
A node that the census can't read is taken to count nothing withdrawn, and is checked if it is ever repaired.

## What still needs a recount
A lost pack, an order that has gone, a count that would go below zero, and a hole that 0.4.0 left: each makes a seal untrue, or a count too low. One flag, `miscounted`, calls for it, and nothing is
freed while that is set. It took 12 s with 2 million small files, and 23 s when the machine's load average was 60 on 32 cores. Writers wait. A disk that must seek for each node will
take far longer; that wasn't measured. Afterwards every open lease protects all the garbage that was there, until it ends.

- It takes a damaged blob for present, as the old seal did. A damaged node makes its versions incomplete.
- Without room for four copies of the index it works in memory, and then saves the entries in place of the old runs.

## What came with it
- **Withdrawals name files, not objects.** An entry is withdrawn by its SHA-256, so a folder or a chunk with the same bytes is never mistaken for it. The catalog has a new key for them.
  A store of 0.4.0 draws them again from its saved orders, and takes a census when it is first opened.
- **Dead space is searched.** The index forgets a freed object, but its frame stays. Rewriting every pack with dead bytes would be most of a 400 GB store for each order, and tombstones would do nothing for
  stores that exist. Reading only the gaps between live frames is a tenth at most. Without the chunk list there is nothing to search for, and the packs are all rewritten.
- **Patches hold a file's bytes under other IDs.** An order shreds those that nothing holds. A pack remembers that it has dead frames which were in no version, and the next order has it rewritten.
- **A publish that the order overtook** rightly counts the file until it is unpinned. Its nodes are marked, and no lease keeps them after that.

## What it costs in availability
A version with a lost object isn't offered at all, where 0.4.0 gave its other files. If no origin node has the object, publishes that keep the file wait, until it is sent again or taken down.
So a file that 0.4.0 lost on every node shows at the upgrade. Taking it down worked on the real programs. Sending it again under a new prefix worked in one run, and in another the
publisher first needed the head, which was not on offer. A fresh copy of the whole tree healed a one-node origin that had lost a pack. A store that 0.4.0 had holed on one node healed by itself.

## Tests
`TestTakedownsAgainstModel` mixes orders, lifts, dropped orders, pending publishes, lost packs and power cuts. It found one fault in this design: an order given again after its lift, with no version between, was not applied again.

A tester's own fuzzer once failed a seed, which was put down to its harness. Neither it nor the seed was kept, so that run can't be repeated. `TestFaultsAgainstModel` takes its place. It puts a power cut, a kill,
a failed write, failed reads or a full disk inside any step, with the collector running beside it, and lets a held tree lack only what a fault destroyed. It found
[two faults](bugs/new-passing-read-error-spoils-erasure.md), and then passed over 20,000 fresh seeds. The two older model tests passed 15,000 each. It excuses one loss: an erasure may take an object that only a lost or rotten node needs.
