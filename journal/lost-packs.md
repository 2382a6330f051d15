# A mirror fetches a lost pack before it thinks of a recount

## The problem
A mirror that started without one pack recounted its whole store before it listened. That deleted the lost entries, so it then found what it lacked one level of the tree at a time.
With 2 million files it served nothing for 32 s, 102 s and 112 s, in three stores.

## The options
| | For | Against |
|---|---|---|
| Recount in the background | The mirror listens sooner | It still can't offer a version |
| Walk the newest version for lost objects | Offers it if the pack had only old files | Reads every manifest. Not built. |
| **Keep the entries, and fetch them** | The index names all that was lost, and every count and seal is true again once that is back | Nothing says which versions are affected, so none is offered or added meanwhile |

The objects may never come: the origin may be down, or have expired their version. So a refetch gets about the time of a recount, 3 s and 10 µs for each object in the store, and then the recount follows.
A first draft gave up after 3 s without progress. A busy machine would have met that, and a slow link would never have, though its newest version might be whole. The draft also made `mirror --once` fail, which syncs before it repairs.
That mode, and origin nodes, still recount at once.

## Measured
2 million small files, 2.5 million objects in 71 packs. Three nodes, the mirror and a publisher of a version a second shared four cores of a busy Xeon, over loopback. The time is from the start to an answer for `/latest`.

| The pack had | 0.7.0, one run | Now, after a stop | Now, after a kill |
|---|---|---|---|
| 82,284 objects, 4.2 MB | 32.5 s; it replaced 123,883 objects, and fetched 8.9 MB | 3.8 s; 82,284, and 4.0 MB | 4.2 s; 82,284, and 4.3 MB |
| 82,623 objects | | 3.2 s | 4.8 s |
| 296 to 34,054 objects, five packs | | 0.6 and 1.2 s | 0.8 to 1.6 s |

The bytes include the versions that were published meanwhile. These packs are small, with unusually many objects. A real one of 128 MB takes as long as its link needs: 11 s at 100 Mbit/s, by arithmetic.

## The cost
If the objects don't come, a version that was whole without them is offered later than before: by 28 s in this store, by the rule above. That also holds for a pack that is lost while the mirror runs, when 0.7.0 went on offering such versions.

## In 0.9.0: the newest version is walked too

The second option is now built, beside the third. The collector walks the newest version once for each loss, with no record of the nodes that it has seen, and stops at the first lost object or when the refetch ends. If it meets none, that version is offered while the rest wait.
`TestTheNewestVersionIsOfferedDuringARefetchOnlyIfItIsWhole` shows it in the store, and `TestAMirrorThatCannotFetchALostPackOffersTheVersionsThatAreWhole` now allows a second, and no recount. The walk wasn't timed at 2 million files; it reads what a recount reads, and writes nothing.
