# What does a full mirror give up?

Models found seven ways for a mirror to stay behind, or damaged, for good. Each had room that nothing needed. Patches, stages, tags and the target each had an owner, which had to
remember to let go, and a lease protects everything that is stored after it began.

| Option | Outcome |
|---|---|
| Leases that list their objects | Not built. It costs memory for each object, or a new format of index. |
| Expire every lease after a time | Not built. A first copy on a slow link takes days. |
| **Free room in one place and one order, and renew leases without a source** | Chosen: `internal/mirror/shortage.go`. |

The order is patches, stages, an unfinished tag, and what the target doesn't need. The target gives way only to a repair. `--once` takes the same path.

`TestAMirrorWithRoomForTwoVersionsBecomesCurrent` draws histories of publishes, patches, stages, tags, stops and runs with `--once` that are cut short, under a limit that holds two versions.
`-seeds N` runs more. Its stops cancel the work and close the store: they are no power cuts.

**Wrong guesses.** Its first failures were its own: the limit left out the catalog. Then it passed on the old code too, since nothing was published between its runs with `--once`. It now does that.
