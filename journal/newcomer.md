# A newcomer's reading of the manual

The reader was a model that had seen neither the code nor this journal. With only the README and `docs/`, on one machine, it set up a three-node origin, a mirror and apt over a
reprepro repository, ran a staged release, took a backup, deleted every origin disk and recovered. It finished, with ten wrong turns. That was one run. [A second reader](#a-second-reader), [a third](#a-third-reader) and [a fourth](#a-fourth-reader) tried the mended pages.

| Wrong turn | Changed in the manual |
|---|---|
| It gave the nodes adjacent ports. `init` said why it refused. | The ports come before `init`. |
| It went from the origin to a mirror. With nothing published, `mirror --dry-run` waited 30 s and gave a raw 503. | The origin's page gives the order, and the mirror's says that it needs a version. |
| The origin's page exported `admin.key`, by a relative path. A mirror with no key of its own failed on that, and with a full path joined the fleet as `admin`. Once stopped it was silent, so `status --fraction 0.9` timed out, and `revoke admin` knew no such key. | That page gives `--key`. The mirror's page says to unset `SLIPWAY_KEY`. |
| It published reprepro's `conf` and `db`. No page showed a plain apt repository. | [An apt repository](../docs/publishing.md#an-apt-repository) |
| apt couldn't use what `setup --root` wrote, since the files name their final paths. | The flag says so, and there is a recipe for a trial. |
| After a stage had landed, `publish 43` put the release's files **at the top of the repository**, and exited 0. A publish to a stage doesn't record its prefix. | [From a working copy](../docs/reference/stages.md#from-a-working-copy), and a line in Release day |
| It edited a working copy after its stage had landed. The conflict named no cause and no way on. The manual's warning was the fourth of seven bullets. | The same, and a row in the table of failures |
| Recovery's example used a mirror, and the backup's page had no heading for restoring. | The example restores a backup, down to the last `member add`. |
| `member add -o origin-1.toml` refused the lost node's file name. | The example uses new names. |
| The next backup refused its old folder. | It is a step of a recovery. |

The second, third, sixth, seventh and ninth were also faults of the program, which a sentence doesn't mend. The second and ninth now get a clear error.
The others are fixed, and their warnings have left the manual: [the key](bugs/v6-mirror-joins-as-admin.md), [the prefix](bugs/v6-staged-tree-forgets-prefix.md) and [the conflict](bugs/v6-own-stage-conflicts.md).

*Scrub*, *found*, *online key*, *head*, *collection*, *vouch* and *embargo* were used before they were explained. The glossary now has them, and the cache and the redirector.
Notes on earlier releases moved from the guides and references to [one page](../docs/upgrading.md). In the deb and the rpm, links to the journal and the source were dead; the build now turns them into paths.

## Where a change belongs

It answered from `docs/architecture.md`, and then read the code.

| Change | Its answer | The code |
|---|---|---|
| Refuse a file over 100 GB | `origin/commit/rules.go` | Right |
| Prefer feeders on IPv6 | `fleet`, or perhaps `schedule` or `mirror` | `fleet/feeders.go`. The page didn't say which of the three chooses. |
| Keep "nightly" trees for a week | `store/refs` and `retention` | Half right. A kind also needs an owner that removes its refs, and `retention` has only versions. |

The page now has [a table for this](../docs/internals/architecture.md#where-a-change-belongs), and eight packages that it lacked.

## A second reader

Another model did the same steps once, on the manual of 0.6.0, with an unsigned repository from `apt-ftparchive`. It had read the guides first. None of the ten wrong turns came back. It took three:

| Wrong turn | Changed in the manual |
|---|---|
| It ran `backup` with the publisher's key. The refusal was clear. | Nothing |
| It had granted a mirror's key that was never used. So recovery's example didn't run as shown: `recover` asked about that mirror, and `grant resume --all` wanted names. Both gave the way on. | The example says that every mirror answers. |
| After the recovery, `apt-get update` failed beside a current mirror. The repository had no `InRelease`, and the pin ended in two dead nodes. The manual had made that sound only slow. | apt's page, and a known issue |

| Change | Its answer | The code |
|---|---|---|
| Refuse paths that end in `.exe` | `origin/commit/rules.go` | Right |
| A client avoids a failed mirror for longer | `session/serverset` | Half right. That remembers between sessions; within one, it is `schedule/source.go`. |
| A mirror sends stages more slowly at night | `serve/uplink`, or perhaps `mirror/stager.go` | `serve/uplink/review.go`. Only the list of packages hinted at it. |

The table now has both.

## A third reader

A third model read only the README and the guides, and did the steps once on one machine, with a signed reprepro repository. It added two builders, a fix that went past their stage,
and a stage that it landed after losing every origin node. It finished, with thirteen wrong turns. Only the first did harm.

| Wrong turn | Changed |
|---|---|
| It followed A build farm on the repository that it had just published. The indexer's new reprepro folder replaced the index, so **every earlier package and the fix vanished from apt**, with exit 0. | The script refuses to replace an index that its folder didn't make, and CI checks that. The page says to bring the old folder. |
| No page said how a fix goes past a farm's stage. It guessed the old working copy, which conflicted after the landing. | The script takes a stage's name, and CI sends a fix through a second stage. |
| The farm's `grant` failed under the publisher's key. | The page names the key. |
| The second builder's `grant` failed on the name. | Each builder gets a name. |
| `$BUILD_ID` was unset, and unexplained. | Explained |
| Publishing's first example failed: `init` had left `repo.toml` elsewhere, and nothing had made `tree`. | The example makes the tree, and the page says where the files come from. |
| The apt example failed for want of `conf/distributions`, and no page made `archive.asc`. | The example makes both. |
| The mirror's key was `uni-oslo.key` on one page and `mirror.key` on the next. | The page says to save it so. |
| It advertised a public address while it listened on loopback, as the page's steps do. | The step comes first. |
| A loopback mirror was refused, though the origin's names resolved to loopback. That is meant: such a name counts as private. | The mirror's page says how to run a trial. |
| The volunteer's `slipway status` needed `--repo`. | Added |
| `backup --key admin.key` failed: the key was in `harborline`. | The path |
| `status --wait-stage` on a stage that wasn't spread didn't name the command that spreads it. | The message |

It then tried the mended farm on an origin with no version, and took a fourteenth: `pin --origin` waited and exited 6 with a raw 503. The page then published the empty index first, until the fourth reader mended the program.

It read two messages twice, and both are reworded: "the backup is as it was", and "Versions that the log lacked, and that were fetched: 4", whose count looked like a version.
*Embargo*, *proven*, *vouch*, *respin*, *log* and *state folder* came before their meanings. About forty compressed sentences in the guides were written out.

A working copy of `index/dists`, in place of `--base`, also refused to replace the other index, and needs no check in the script. It lost because `--depends` needs `--base`.

| Change | Its answer | The code |
|---|---|---|
| Refuse an addition that takes a stage past a size | `origin/commit/rules.go`, with `origin/stage` | Wrong. The limits and sizes are in `origin/state/stages.go`, and `origin/stagequeue.go` checks them. |
| A mirror fetches no stage in office hours | `mirror/stager.go`, and a setting in `config` | Half right. The setting belongs in `mirror/config.go`. |
| A field in the JSON listing that mirrors serve | `serve`, with a type in `wire` | There is no such listing, and the page didn't show that. `serve/listing.go` gives HTML, and `cmd/slipway/ls.go` JSON. |

The table now has all three.

## A fourth reader

A fourth model read only the README and the manual, and did the third reader's steps once on one machine. It read the guides before it typed, and had been told of the first two faults below.
It finished with nine wrong turns. None lost anything: after the recovery, apt installed every package.

| Wrong turn | Changed |
|---|---|
| `pin --origin` on an empty origin waited, and gave three raw 503s. | It prints 0 at once. The build farm's extra step is gone. |
| A conflict named no way on. | `publish` gives one, which differs for a working copy, a base, a stage and a landing. |
| It had to guess the host for a trial. Only the mirror's page said `127.0.0.1`, which comes after `init`. | The origin's page says so. |
| `init` printed two lines that the page lacked. | Added |
| `gpg --quick-generate-key` failed with no terminal. | The page gives the flags. |
| The apt trial wrote `/var/lib/slipway-pin`, outside its folder. | The page says so. The program is unchanged. |
| Release day has no builders and the farm never spreads, so it guessed that the two combine. | Release day says that they do. |
| reprepro said that it deleted the replaced package, but that stayed published. | The farm's page says how to remove it. |
| `recover` kept `incoming@3`, and `slipway stage` then showed revision 1000000001. | The stages page explains it. |

For the empty origin, exit 4 with a clear message lost to printing 0: every script that takes a base would still have needed a first step. A plain `pin` still waits and gives the 503,
since only a quorum can say that no version exists.

It read over sixty sentences twice, and wrote them out: in takedowns (12), export (10), recovery (9), keys (8), cache (8), stages (7), tags (6), promotion (4) and release day (2).
Most had a pronoun far from its noun, as in "An upload from before the order, since nothing tells whose bytes that has".

| Change | Its answer | The code |
|---|---|---|
| Refuse a new name that ends in a space | `origin/commit/rules.go` | Right |
| A client prefers HTTPS mirrors | `session/serverset` | Right, though the page named `Learn`, and the place is `Chooser.Draw`. |
| A tag has an expiry date | No row. It guessed `origin/state`, `control`, `checkpoint`, `recovery/plan`, `retention` and the command. | Half right. `retention` only asks whether a version is tagged, and it missed that the leader must propose the expiry, as in `origin/keyexpiry.go`. |

The table now has both.
