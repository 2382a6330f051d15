# Where a visit ended, in 0.8.0

These rules have been [replaced](visits.md).

**The problem.** A redirector must give one version to all the indexes of an update, and a stock client names no session. It returns no cookie, and dnf opens a connection for each file.
That leaves the address and the User-Agent. But a visit must end, or a client that polls, or a busy NAT, never sees a new version. A model designed, built and measured this.

## What clients send

Capitals are each repository's entry point. dnf's rows were seen against a plain web server.

| Client | One update |
|---|---|
| apt, pacman | A B C, and then or between them the lists or signatures |
| micromamba | A B C at once, in any order |
| dnf 4, with nothing cached | A, lists, B, lists, C, lists. It reads each repository before it asks for the next. |
| dnf 4, when B has changed | A B B, lists, C |
| dnf 5, with nothing cached | C B A at once, and then the lists. With a cache it crashed on the trial's empty repositories, so that wasn't seen. |

## The rules

[The model](experiments/visit-rules/main.go.txt) has 200,000 updates of three repositories, and a version every five minutes. Its dnf reads each repository for up to 20 s, which is far slower than most.
Each cell has the updates that were mixed, and the longest that a version had been superseded when an update began with it.

| Clients | 15 s of silence | The same, or a minute's age | The same, or any repeated entry point | **Rounds (kept)** |
|---|---|---|---|---|
| lone apt, 10 s apart | 0.00% (0), 3m50s | 0.06% (117), 58s | 0.00% (0), 0s | 0.00% (0), 8s |
| lone dnf, 10 s apart | 6.67% (13336), 4m6s | 6.74% (13483), 1m0s | 8.37% (16749), 15s | 0.00% (0), 1m15s |
| lone dnf, 1 h apart | 3.47% (6941), 32s | 3.47% (6942), 32s | 6.89% (13774), 15s | 0.00% (0), 42s |
| shared apt, every 10 s | 0.00% (0), 4m5s | 0.06% (110), 59s | 0.15% (296), 14s | 0.00% (0), 13s |
| shared apt, every 1 s | 0.00% (0), 55h25m15s | 0.26% (518), 59s | 0.39% (781), 6s | 0.08% (162), 1m2s |
| shared apt, every 0.1 s | 0.00% (0), 5h28m1s | 0.26% (510), 5s | 0.25% (497), 0s | 0.23% (470), 1m0s |
| shared dnf, every 10 s | 1.14% (2270), 28m59s | 6.16% (12313), 1m0s | 7.55% (15104), 14s | 5.85% (11694), 1m19s |

Silence alone leaves a busy address stale for days, and splits a slow dnf. An age limit cuts wherever it falls. Ending at a repeat cuts between dnf's two requests for one file.

*Rounds* uses what is asked for. A new entry point continues a visit through two minutes of silence. Only a repeat ends one, and only after a pause that is longer than any within the round.
The pause that it needs shrinks to nothing in a minute of staleness. It mixed no lone client's update. For a shared slow dnf, silence alone mixes less, but was half an hour stale.

## Wrong guesses

- **Redirect the large hash-named lists, since the client checks them.** Then the redirector sees silence while a slow client downloads. It serves them itself, and a response's whole time counts as activity.
- **After any pause, an unseen entry point begins a new round.** That was for a command which adds a repository. It put a slow dnf's rounds out of step with its updates, and mixed the fourth one. Now only a pause of 30 s does so.
- **Rounds alone suit a shared address.** Overlapping updates put them out of step too: 0.58% of apt's were mixed at one every 10 s, which was the worst of the four rules.
  A round that is ended by another entry point than its first now marks the visit as crowded, and any entry point after a pause then ends it.
- **A request means that its client is there.** In the lab a lone pacman was mixed twice in 302 installs. It had given up on a frozen redirector and gone to another, and on waking the first took the old request for a new update.
  An entry point now counts only if its connection is still open. And the last entry point may come once more, as after a lost answer, except from conda's tools, whose order varies.
- **A recovery should end every visit.** That mixed the updates under way, as a model that checked the promises found. They now keep their version, or get 410.
- **After a pause of 30 s, an update whose version has gone can start afresh.** It may be halfway. The visit now keeps the round that the pause cut short, and such a request gets 410.
- **Any visit that has been stale for a minute is a busy address's.** A lone tool that checks A, B and C, downloads lists for 100 s and then asks for A again, as dnf 5 may, was split in a unit test's second update. The pause now shrinks only once an entry point has been repeated, which changed the table's mixed updates by 3 in 200,000.
- **Only overlapping updates put rounds out of step.** So does one stall between two repositories, as at a frozen redirector. The next round then began at the second repository, and so did every later one, and each minute the visit ended there.
  In the lab two pacmans at one address were mixed 12 times in 444 installs, and a unit test showed it for a lone client too. A round that began in doubt is now put back in step, once the entry points that came before it lead to its first one again.
  The table's figures didn't change.

## What no rule can do

"A B C A" is one update of a tool that checks all its repositories and then fetches one, or the start of a second update. If such a tool is silent for 3 s before that last request, or its commands follow each other with no such pause for a minute, one of its updates can be split.
And at an address that is never quiet, the updates that are under way when the visit ends are mixed. Keeping each connection on its version would spare most of apt's. That wasn't built.

A lone client can be mixed too, if it looks like one of those. Each row has 300,000 commands, most of them 4 to 20 s apart, with a version each second.

| A lone client | Mixed, before rounds were put back in step | After |
|---|---|---|
| apt, dnf or a rechecker, with the same repositories each time | 0 | 0 |
| apt, where one command in 20 stalls for 40 s | 2,473 | 114 |
| dnf, the same | 12,758 | 8,010 |
| Each command asks for a random choice of three repositories, at once | 984 | 664 |
| The same, with 5 s or more between half of them | Not run | 18,795 |
