# A newcomer's reading of the manual

The reader was a model that had seen neither the code nor this journal. With only the README and `docs/`, on one machine, it set up a three-node origin, a mirror and apt over a
reprepro repository, ran a staged release, took a backup, deleted every origin disk and recovered. It finished, with ten wrong turns. That was one run. [A second reader](#a-second-reader) tried the mended pages.

| Wrong turn | Changed in the manual |
|---|---|
| It gave the nodes adjacent ports. `init` said why it refused. | The ports come before `init`. |
| It went from the origin to a mirror. With nothing published, `mirror --dry-run` waited 30 s and gave a raw 503. | The origin's page gives the order, and the mirror's says that it needs a version. |
| The origin's page exported `admin.key`, by a relative path. A mirror with no key of its own failed on that, and with a full path joined the fleet as `admin`. Once stopped it was silent, so `status --fraction 0.9` timed out, and `revoke admin` knew no such key. | That page gives `--key`. The mirror's page says to unset `SLIPWAY_KEY`. |
| It published reprepro's `conf` and `db`. No page showed a plain apt repository. | [An apt repository](../docs/publishing.md#an-apt-repository) |
| apt couldn't use what `setup --root` wrote, since the files name their final paths. | The flag says so, and there is a recipe for a trial. |
| After a stage had landed, `publish 43` put the release's files **at the top of the repository**, and exited 0. A publish to a stage doesn't record its prefix. | [From a working copy](../docs/stages.md#from-a-working-copy), and a line in Release day |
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

The page now has [a table for this](../docs/architecture.md#where-a-change-belongs), and eight packages that it lacked.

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
