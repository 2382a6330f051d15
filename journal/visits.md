# When a visit moves

**The problem.** A redirector must give one version to all that a command reads, and a stock client names no command. [0.8.0's rules](visits-by-rounds.md) guessed where one ended from the order of entry points, with six time limits and three flags.
Models that tested the release mixed lone machines with exit 0: parallel pacman, dnf 5 at a prompt, dnf beside a missing repository or behind nginx, and any retry after a redirector's death. Those rules had been tried only on made-up clients.
A model designed, built and measured what follows.

## What clients send

[A script](experiments/visit-recordings/record.py) recorded 78 commands of eight clients at a plain web server: with nothing cached, with nothing, one or all changed, with a missing repository, a 503, a cut answer and a new key. They are in `internal/read/redirector/visit/testdata`.

| Client | What matters |
|---|---|
| apt 2.6 | Asks in turn, on one connection. It retries a failed `InRelease` a second later, after all the others. |
| pacman 6.0 | In turn, or five at once, under one User-Agent. It retries at its next server at once. |
| dnf 4.14 | In turn, on a connection for each file. It asks twice for a changed `repomd.xml`, four times for a missing one, and again after a prompt. |
| dnf 5.4 | Three at once, and one again after a prompt. Its User-Agent begins as dnf 4's does. |
| zypper | In turn: HEAD, GET, HEAD, the signature, and only then the GET that it keeps. |
| conda 26.7, micromamba 2.9 | All at once, or five, after probes for files that are mostly missing. |

## The rules

[The guide](../docs/redirector.md#what-is-promised) states them. A visit keeps the paths that it has read, so the manifests say which of them a newer version changes. Most of the work is done by that fact:

- If none has changed, or all that have are being asked for again at once, moving can't be told from having begun in the newer version. This needs no idea of where a command begins.
- Only a client that asks in turn, for several changed repositories, needs a guess. Holding a request for 0.5 s shows which kind a client is.
- The limits of time are now five: that hold, the 3 s for other machines at the address, the minute for which those are waited for, the 2 minutes of silence and the 30 minutes. There are also counts of rounds and requests, and one rate for what a proxy hides. It is more code than before, not less.

## The designs

The model replays those commands with random round trips, for 20,000 commands of each client in each life. [The comparison](experiments/visit-rules/compare_test.go.txt) plugs other rules into it.
Each cell has the commands that were mixed, of 160,000; the share that got a repository which had been replaced before they began; and the longest that it had been.

| Life | 0.8.0 | Silence alone | Evidence, no guess | **Evidence and a guess (kept)** |
|---|---|---|---|---|
| Polls | 39; 4%; 4 min | 480; 83%; 31 min | 439; 36%; 31 min | 0; 2%; 4 min |
| Polls and reads slowly | 74; 5%; 7 min | 763; 84%; 35 min | 499; 38%; 35 min | 0; 3%; 12 min |
| Never rests | 451; 86%; 63 s | 428; 95%; 2 min | 427; 94%; 3 min | 0; 92%; 2 min |
| Errors and prompts | 1,905; 30%; 7 min | 1; 70%; 25 min | 7; 40%; 26 min | 0; 28%; 17 min |
| And stalls | 5,076; 34%; 7 min | 3; 72%; 29 min | 2; 44%; 25 min | 1; 32%; 19 min |
| And stalls by a proxy | 5,076; 34%; 7 min | 3; 72%; 29 min | 2; 44%; 25 min | 11; 32%; 19 min |
| And other repositories | 2,211; 33%; 7 min | 0; 69%; 21 min | 0; 48%; 23 min | 15; 41%; 17 min |
| All that by a proxy | 5,173; 36%; 8 min | 0; 72%; 29 min | 2; 51%; 26 min | 33; 45%; 20 min |
| Shared, every 10 s | 11; 6%; 2 min | 338; 66%; 14 min | 315; 25%; 14 min | 0; 1%; 2 min |
| Shared, every 10 s, slowly | 757; 9%; 2 min | 930; 65%; 14 min | 738; 24%; 14 min | 309; 7%; 8 min |
| Shared, every second | 60; 12%; 64 s | 75; 28%; 2 min | 63; 13%; 2 min | 6; 7%; 86 s |
| Shared, every second, by a proxy | 60; 12%; 64 s | 75; 28%; 2 min | 69; 13%; 2 min | 7; 7%; 86 s |

The first two lives rest for 4 to 100 s, with a version every five minutes. The third rests for under 2 s, with one every 5 s that changes everything. The next five rest for 0.1 s to 10 minutes, with a version every 10 s, and over half of their commands meet an error or a prompt. One in five stalls, or one in two leaves a repository out.
In the model 0.8.0 is told of a long answer each minute, where it was each 7.5 s.

Silence alone is the safest until a client polls. It is then stale for half an hour, and the move that must come cuts a slow command. So does evidence alone, for the clients that ask in turn. The guess is what keeps plain polling both fresh and whole.
It costs a few mixed commands in the hardest lives, where the designs without it have almost none.

By client, with 0.8.0's figures in brackets, of 20,000 commands:

| | Polls | Errors and prompts | All that by a proxy | Shared, every 10 s, slowly |
|---|---|---|---|---|
| apt | 0 (0); 0% (0%); 0 s | 0 (239); 32% (22%); 17 min | 11 (567); 45% (30%); 14 min | 0 (327); 11% (5%); 7 min |
| pacman | 0 (0); 5% (0%); 98 s | 0 (28); 52% (12%); 10 min | 0 (211); 63% (22%); 20 min | 0 (52); 11% (1%); 6 min |
| Parallel pacman | 0 (14); 0% (4%); 0 s | 0 (191); 14% (21%); 5 min | 0 (723); 41% (31%); 10 min | 0 (0); 1% (2%); 30 s |
| dnf 4 | 0 (0); 7% (0%); 4 min | 0 (150); 63% (24%); 13 min | 2 (589); 68% (31%); 19 min | 184 (162); 22% (11%); 8 min |
| dnf 5 | 0 (25); 0% (6%); 0 s | 0 (417); 10% (33%); 5 min | 3 (1,046); 39% (38%); 9 min | 0 (0); 2% (9%); 90 s |
| zypper | 0 (0); 0% (3%); 73 s | 0 (128); 30% (35%); 6 min | 17 (511); 48% (36%); 11 min | 125 (109); 8% (12%); 4 min |
| conda | 0 (0); 0% (20%); 41 s | 0 (189); 11% (55%); 10 min | 0 (788); 26% (57%); 11 min | 0 (0); 1% (16%); 59 s |
| micromamba | 0 (0); 0% (1%); 0 s | 0 (563); 13% (42%); 6 min | 0 (738); 27% (47%); 6 min | 0 (107); 4% (13%); 3 min |

So dnf 4 and serial pacman are staler than they were, and every client that asks in turn is staler among errors. A slow dnf 4 or zypper at a shared address is mixed about as often as before, and is stale for longer.

## The real tools

`slipway-lab one-url --duration 10m --two-entries --seed 901` ran on four cores of a very busy machine, with parallel pacman, three awkward forms of dnf 4, dnf 5 and zypper added. It has no client that imports a key.

| | Installs | Failed | Mixed: alone; shared | Stalest | From mirrors |
|---|---|---|---|---|---|
| 0.8.0 | 3,270 | 1 | 0; 1 | 79 s | 98.0% |
| The first form of these rules | 3,500 | 2 | 0; 2 | 432 s | 97.8% |
| A later form | 3,980 | 11 | 0; 2 | 309 s | 98.1% |
| pacman alone for 8 minutes, with names that share no redirector | 979 | 0 | 0; 0 | 65 s | 99.3% |

The lab didn't show 0.8.0 mixing a lone client, so it shows no gain there: that needs a publish inside one command's few milliseconds of doubt, which the cases arrange. The stalest is the dnf that alternates between two commands.
Every failure was pacman's timeout when both of its names led to the frozen redirector, and the 11 came in four freezes. That is 0.28%, against a target of 0.1%. All clients get one order of addresses in each second, so such failures come in bunches, but three runs can't show that this is chance.
A later pair of runs with pacman alone, side by side on one seed, failed 0 of 1,192 installs on 0.8.0 and 1 of 1,151 on these rules. A frozen process runs neither, and 0.8.0's runs had [nine such failures](redirector-liveness.md#ten-thousand-installs), so they aren't new.
The lab freezes a process for 22 s with no watchdog. The guide's lines for pacman, as in the last row, avoid them. None of these runs had the last changes, for [lost versions](bugs/dnf-that-polls-keeps-a-lost-version.md) and [apt's connections](bugs/one-apt-update-names-two-versions.md), and nor had the model's tables.

## What it costs

On two cores of a very busy machine, in two runs each, a package's redirect took 39 and 45 µs of CPU at full load, where 0.8.0's took 38 and 41. An index took 221 and 253 µs at 4,000 a second, where it took 159 and 186.
At a lone redirector a visit's first request for each entry point also waits for a sync, which on that disk raised the median from 0.3 ms to 3 and 41. One run of `BenchmarkRedirects`, before the ledger was spared two of its passes through JSON, gave half of 0.8.0's rate. [The syncs were the cause](redirector-speed.md#after-the-new-rules-for-visits).
A visit takes about 600 bytes, by a count of its fields, where it took 250, and the table may take 200 MiB.

## Wrong guesses

- **Ignore HEAD.** zypper gets its signature between its HEAD and its GET.
- **Force a move once a stale visit has been asked 20 times.** In a tight loop that came before the guess, at any entry point, and mixed up to 259 of a lone client's 20,000. The count now starts after the minute, and is 50.
- **A held request that nobody joins shows a client that asks in turn.** dnf 5's second fetch after a prompt is one. The proof now lasts for one round.
- **Parallel clients can always ask for everything at once.** pacman and micromamba stop at five, and dnf 5 at three. Four at once now count as a new round, except for dnf, which fetches any number of signed repositories again.
- **After a minute, any requests that coincide will do.** At a busy address they were different machines'. Asking for half a second in which nothing changed was read cut a slow dnf 4's mixed commands from 218 to 123, and pacman's behind a proxy from 43 to 1.
- **A round begins where the visit did.** [That code](experiments/visit-rules/fixed-first-round.go.txt) passed the model, whose clients always came back to every repository. Within an hour a tester had [a poller that stayed stale](bugs/poller-of-fewer-repositories-stays-stale.md) and [one that was mixed at every version](bugs/poller-that-is-out-of-step-is-mixed-at-every-version.md). Mending those raised that slow dnf 4's figure again.
- **A forced move shows where commands begin.** It comes at the longest silence, which for a slow dnf is in mid-command. Taking it for the start of later rounds mixed 239, where leaving them alone mixed 184.
- **An unbuffered nginx shows how long a client takes.** [The sockets took in the whole list](bugs/packaged-nginx-mixes-a-slow-update.md).
- **Serial pacman can be as fresh as apt.** [One unbroken round](experiments/visit-rules/fresher-pacman.patch) took its stale polls from 5% to none, but mixed 5 of 6,000 commands of a parallel pacman that stalls, where none had been. Asking first that it had only ever been seen alone still mixed 11 of 40,000. Neither was kept.

Two ideas were not built. A request for a package shows that a lone client's command has read its last index, but would cost a round of agreement for each install. And failing one request in each doubtful round would mix nothing, but would fail a sound poll at every version.

## What no rule can do

"B", then "A B" with a pause after A, is request for request "B A", then "B A". A rule that ever moves a poller mixes the first, and one that never does leaves the second stale for good. The guess only makes the coincidence long:

- For apt and zypper it takes a second command within 0.5 s of the first, with a new first repository, and a pause of 3 s after that one. A direct connection spares apt even then.
- For the others the whole round must repeat, with its longest pause inside a command.
- A loop that rests for under 3 s, and waits for longer than that on a third party in each command, looks like a poller that is out of step.

A command that is silent for 2 minutes looks like two. And at an address that is never quiet, whichever command is under way at the move is mixed, unless its connection is its own.

## Rounds in any order

The recordings had three repositories, which every parallel client asks for at once. With more, testers found dnf 5, a far micromamba and a far pacman [stale for minutes](bugs/dnf5-with-four-changed-repositories-stays-stale.md): the changed ones never met, and no round came twice in one order.

No command asks twice for four entry points, but for retries and dnf's fetch after a prompt. So a request that comes while a changed one is held now begins a command, if all of these hold:

- Since a pause of 3 s, four of the last round's entry points have come again, changed or not. For dnf that is three, all that it asks for at once.
- That round stood apart by 3 s, and had no repeat and no failure.
- No changed file has been given since the pause.
- No held one has had its signature read and not its list, as dnf leaves it at a prompt.

Simulated clients with 4 to 30 repositories, at 1 to 350 ms, then get the newest version in every command. The model's figures below also have the changes for [retries](bugs/parallel-update-names-two-versions.md#after-a-failed-answer) and for [apt's one round](bugs/command-that-looks-like-a-poll-is-mixed.md#a-second-look). Each is of 160,000 commands.

| Life | Mixed: before; after | Stale: before; after |
|---|---|---|
| Polls | 0; 0 | 2,444; 2,444 |
| Polls and reads slowly | 0; 0 | 4,628; 3,750 |
| Errors and prompts | 0; 0 | 46,327; 48,892 |
| And stalls | 4; 6 | 54,137; 57,000 |
| And stalls by a proxy | 10; 7 | 53,909; 56,985 |
| And other repositories | 9; 2 | 67,325; 68,598 |
| All that by a proxy | 36; 16 | 74,426; 76,049 |
| Shared, every 10 s, slowly | 323; 301 | 11,830; 11,989 |
| Shared, every second | 10; 12 | 12,172; 13,241 |

Any change to a hold shifts all of the model's later draws, so counts under about 20 are mostly chance.

`slipway-lab one-url --duration 5m --two-entries --seed 901` ran once on each side, on four cores of a very busy machine. The second run had less CPU, and so fewer installs.

| | Installs | Failed | Mixed: alone; shared | Stalest | From mirrors |
|---|---|---|---|---|---|
| Before | 1,336 | 1 | 0; 2 | 294 s | 96.6% |
| After | 1,046 | 0 | 0; 0 | 280 s | 97.0% |

## Copies

A recursive wget or rclone reads thousands of files, which no visit can list, and its listings are what the rest must fit. So a copy counts as a read of whole folders, and ends when its first folder is listed again. [The bug](bugs/tree-copy-is-mixed-by-a-publish-at-the-redirector.md) has the rules.

| Design | Result |
|---|---|
| A second listing ends both of wget's visits | Built first. It mended a second copy, but not a publish in mid-copy. |
| A third visit, for copies alone | Not built. A script's listing would come from it, and not fit that script's sums. |
| **One visit, which wget's `Referer` and rclone's listings hold (kept)** | Whole through a publish, and the next copy is fresh |

Within an hour a tester had seven regressions from it or its fixes, each a sequence of different commands: a subfolder and then its parent, the pool and then the rest, a download and then a sync. Each has a page, and all are mended, though [the last](bugs/rclone-job-that-fetches-a-file-and-then-syncs-stays-stale.md) only where no proxy is between.
The earlier comparers had passed, since they repeat one command. A tester of the last of those fixes found [one more](bugs/rclone-job-with-trailing-slashes-stays-stale.md).

The same day's other changes, for uv and pip, left every figure of the model as it was. It has neither those nor a copying tool, so that shows only that the others are unharmed.
`slipway-lab one-url --duration 5m --two-entries --seed 901` ran once on each side, on four cores of a busy machine, before the last fixes for copies.

| | Installs | Failed | Mixed | Stalest | From mirrors |
|---|---|---|---|---|---|
| Before | 2,202 | 1 | 0 | 258 s | 99.1% |
| After | 2,112 | 2 | 0 | 293 s | 98.4% |

All three failures were pacman's timeout at a frozen redirector, which runs no rule. The two came in the same second of one freeze.

That tester's comparer runs 361 pairs of wget's commands, six commands each. Of the 2,166, 0.8.0 mixed 227 and left 43 stale, the build before these changes 201 and 368, and the last one 9 and 308. Those nine were [one bug](bugs/script-gets-an-old-listing-and-new-sums.md), whose fix left none mixed and 307 stale. Its 121 pairs of rclone's had none mixed.
