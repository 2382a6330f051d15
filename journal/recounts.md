# Recounts, and what a seal may be trusted for

## The problem
A sealed node promises that its children are present and counted. In 0.4.0 two things broke that promise and left the seal standing. A takedown set an object's count
to zero on the origin's word that nothing else used it, though the origin sees only its own retained versions. And a lost pack flagged its entries, but left the trees
above them sealed. Bugs 1, 2, 35 and 36 follow.

## The options
| | For | Against |
|---|---|---|
| Have the origin search more: pending publishes, the record | Small | It can never see a mirror's older versions |
| Recount only the withdrawn objects, from every sealed node | No rewrite of the index | It reads as many nodes. It can't put a withdrawal back, nor heal an old store, so the full recount would be needed as well |
| **Recount everything** | One mechanism, already safe against crashes | Writers wait |

One flag, `miscounted`, now calls for it, and nothing is freed while that is set. With 2 million small files on four cores it took 12 s, and 23 s in a run when the machine's load average was 60 on 32 cores.
On three real origin nodes and a mirror with that many files, `takedown` took 18 s until all had complied. One publish waited 15.7 s, none failed, and the leader stayed.
A disk that must seek for each of about 200,000 nodes will take far longer; that wasn't measured. Afterwards every open lease protects all the garbage that was there, until it ends.

## What came with it
- **Withdrawals name files, not objects.** An entry is withdrawn by its SHA-256, so a folder or a chunk with the same bytes is never mistaken for it. The catalog has a new key for them. The old key is
  left, and tells a store of 0.4.0, whose withdrawals are drawn again from its saved orders.
- **Rot doesn't unseal.** A recount takes a damaged blob for present, as the old seal did. Otherwise one flipped bit and one takedown would take a one-node origin off the air.
- **A full disk doesn't stop it.** It goes on in memory, since nothing can be freed until it ends.
- **Dead space is searched.** The index forgets a freed object, but its frame stays. Rewriting every pack with dead bytes would be most of a 400 GB store for each order, and tombstones would do nothing for
  stores that exist. Reading only the gaps between live frames is a tenth at most. Without the chunk list there is nothing to search for, and the packs are all rewritten.
- **A publish that the order overtook** rightly counts the file until it is unpinned. Its nodes are marked, and no lease keeps them after that.

## What it costs in availability
A version with a lost object isn't offered at all, where 0.4.0 gave its other files. If no origin node has the object, publishes that keep the file wait, until it is sent again or taken down.
So a file that 0.4.0 lost on every node shows at the upgrade. Both ways on were tried on the real programs, and so was a store that 0.4.0 had holed on one node, which healed by itself.

## Tests
`TestTakedownsAgainstModel` mixes orders, lifts, dropped orders, pending publishes, lost packs and power cuts. It found one fault in this design: an order given again after its lift, with no version between, caused no recount.
