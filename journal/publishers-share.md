# A publisher's share of the origin

**The problem.** Nothing bounded what a publisher uploaded before it published. A runaway build could fill every node's disk, since uploads are passed on.
The upload that met the full disk was dropped, but a lease in the store keeps all that is put after it opens, so any older upload kept those bytes too.

`experiments/publishers-share/hog.sh` gives three nodes 600 MB each. One publisher pipes an endless tar, again and again, and another publishes 200 kB twice a second.

| Rule | The other's publishes | Failed | Slowest |
|---|---|---|---|
| None (0.2.0), 60 s | 79 | 45 | 7.4 s |
| Leave free a sixteenth of what you hold, 60 s | 86 | 10 | 1.0 s |
| And as much again, up to 256 MiB, 60 s | 115 | 0 | 0.3 s |
| The same, with the next upload waiting for the lease to go, 60 s | 115 | 11 | 0.8 s |
| **No wait, and bytes count for a minute after their lease**, 150 s | 285 | 0 | 0.6 s |

A fixed quota needs a setting, and no one value suits both a first import of 400 GB and a routine publish. A share of what is free needs none: the import can
take nearly the whole disk, and however many publishers take their fill, each leaves some for the next.

**Wrong guesses.** A sixteenth passed its test, which sends one call at a time. Under load, 32 calls in flight and a step of the store's reserve overran it.
We also took a released lease for free space. The store sweeps a pack only after it has been quiet for 15 to 30 s, so the hog was forgiven, took half of what was left, and so on down to
nothing. We think that the third row escaped by luck, as the hog's newest upload often kept the old lease open.

Bytes are counted by lease and not by upload, because a publisher could otherwise end each upload with a dry run while an older one kept the bytes. For the same reason a refusal
also takes the lease from uploads that are paused or over an hour old. That is safe: a seal checks its children in the step that counts them, so a lease only saves sending again.

Memory has a plain count of calls for each publisher, and past 10,000 open uploads an idle one lasts 30 s. One queue for everybody would have let a few huge files hold up all publishes.

**What it costs.** An import needs a sixteenth of its size and 256 MiB to spare. A hog's bytes can't be freed before an import that began earlier ends, so the two
share what is left. While a hog keeps being refused, nobody's upload may pause for 30 s or last over an hour. In each run the lead moved once.

**Still open.** Eight publishes of huge files can hold 800 MiB at worst. A restart forgets the counts.
