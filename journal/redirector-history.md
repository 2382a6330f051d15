# What the redirector knows of older versions, and when it commits to a newer one

## The problem

A client's index may name a package that has since been deleted, so the redirector must find it in one of up to 30,000 retained versions, and must say 404 quickly for a name that never existed.
0.8.0 kept, in memory, the last names that each version had lost. Models that tested it found four bugs, and each was a guess in place of a fact:

| It guessed | And so |
|---|---|
| That eight versions with a changed symlink are enough | [404 for a retained package](bugs/redirector-loses-a-package-after-nine-relinks.md) |
| When a version expires, from its own clock | [404 after an outage](bugs/redirector-expires-a-package-during-an-outage.md) |
| That the history is quick to make again | [503 for minutes after a restart](bugs/restarted-redirector-refuses-deleted-packages.md) |
| That some server has every version | [503 while the origin is down](bugs/restart-with-origin-down-loses-deleted-packages.md) |

## The design

Each version has the hashes of the paths that the next one lacks or has changed: versioned files, and symlinks. A path that resolves in one version and not in the next must have one of those among its steps.
So a search goes back, looks only into a version that has lost a step, and adds the steps that the path has there. Steps are worked out by spelling, which is wrong only for a target with `..` after another symlink.

| Question | Chosen | Weighed, and not built |
|---|---|---|
| What is hashed | Whole paths | Last names, as before: a hundred folders that each repoint a `current` would make every version a candidate. |
| How expiry is learnt | The servers' oldest version and gaps, once a minute, and a question about the one version that is found | Asking for each root, which extends its retention. Gaps of up to 32 aren't reported, so beside a tagged version a few expired ones linger, and the tagged one may give a package meanwhile. |
| An expired version above a held one | The held one takes over its paths | Comparing the held one again, which can be two days of changes each minute. |
| The file | All of it, with a hash, paced to 100 kB/s | A log. It would lose less in a crash, but all of it can be asked for again. |

## Numbers

One run each, with 2 million files and 30,000 versions that each replace a package, over loopback, on three cores of a busy machine.

| | |
|---|---|
| From empty folders until a missing name gives 404 | 60 s, and 101 s of CPU, with the manifest. A model had given up on 0.8.0 after 85 s. |
| The same after a restart | 8 s, which is the time until the port opens |
| The file | 13 MB |
| A missing name, by a search of every version's paths | 8.7 ms of CPU |
| With one 4 MB filter ahead of that (kept) | 55 µs |

The first figure for a missing name was a surprise, and matters: pacman asks for a `.sig` of every package.

### Memory

The process's size follows the collector's limit of 900 MiB, so it was 903 to 911 MiB in every run, and says little. What counts is the live heap.

| Live heap | MB |
|---|---|
| After the start from empty folders | 390 to 450 |
| After minutes of 1,000 to 2,000 new visits a second, and 320 MB of indexes | 728 |
| A like load, with the server's own cache of files cut from 256 to 96 MiB (kept) | 617 |

No run passed 1 GiB. Thousands of open downloads on top of a full table of visits could, by their budgets; that wasn't run.
A peer's copy of the visits was one answer, which took a redirector's live heap from 291 to 408 MB with a table that was far from full. It now comes in parts of 4 MiB (`TestManyVisitsAreCopiedInParts`).

## The floor

0.8.0 raised the floor when it offered a version. If the only holder then died, there was no way back, though no client had seen it. Now the floor rises when a request takes the offer, and an offer that nobody has taken follows the live servers down.

**What failed.** The first version also wrote the floor only then. A redirector that had had no visit, and whose disk filled, was left with version 0. So the disk still gets each offer ahead of time, as a reservation that a withdrawal lowers. No request waits for a write, and a restart takes the reservation for the floor.
The second kept an untaken version on offer if its indexes were in the cache, and [a model broke that](bugs/untaken-version-whose-packages-died-with-the-origin-stays-on-offer.md) within half an hour.

At a busy redirector every version is taken at once, so this changes nothing there.
