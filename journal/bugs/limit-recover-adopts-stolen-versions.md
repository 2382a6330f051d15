# `recover` without `--up-to` adopts a thief's versions

State: partly fixed (on an empty folder, a backup or a minority's log, nothing shows a theft, so the admin must say `--stolen`)

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A copy of a one-node origin's disk ran elsewhere and signed a version, which a mirror took. `recover` on the real node adopted it.

**Cause** A thief's root and a real one have the same signature.

**Fix** None. It was suggested that a log which matches its mark is complete, so that any later root is false. But a mark shows only that the node last ran on
this disk on this machine. An operator who ran a copy on a spare machine, and then lost that, leaves the same disk, mark and mirror, and there the versions are
acknowledged ones. A mark is also gone after a reboot, as in most disasters. `recover` says how many versions it took from servers, and `--up-to` is the
operator's word.

**Test** `TestAThiefsVersionIsNotAdoptedWithoutUpTo`, as an expected failure.

**Cost** None.

**For the changelog** If the online key may have been stolen, give `recover` an `--up-to`.

## In 0.6.0

That two histories look the same is a reason to ask, not to pick the worse one. `recover` [asks for `--adopt N` or `--up-to N`](../recovery-plan.md#when-to-ask-about-a-version-that-the-log-lacks)
if a majority's logs lack the version, the origin has halted, or there is a fork. The cost is one question after a volume's snapshot was restored.
The tests are `TestARecoveryAsksAboutVersionsThatACompleteLogLacks`, rows of `TestWhichVersionsAreKept`, and the model test.

## In 0.7.0

No fix is possible that leaves the ordinary recovery as it is. Take two histories that end with every disk lost: in one the origin signed version N, in the other a thief did, with the same key. Every surviving byte is the same,
and N must be kept in the first and dropped in the second.

| Option | Why not |
|---|---|
| Always need `--adopt N` | It refuses the manual's ordinary command, and gives the admin no new fact. One who knows of the theft already has `--stolen`. |
| The publisher signs each root too | The origin makes the root, by rebasing the change onto its head. Grants are under the online key, so a thief would grant a key of his own. And mirrors skip versions, so no chain of signed changes could be checked. |

**A second reading,** by a model that wrote none of this: it holds for today's format, but the second option is dismissed wrongly: a grant is of use only with a credential that the admin key issued, which a thief of the online key can't make. Left to try: the publisher countersigns the finished root, and `recover` asks about a newest version that only mirrors have and nobody countersigned. A root covers its whole tree, so skipped versions don't matter; a thief who can also pose as the leader to a publisher would remain.

That was not built. `TestKnownARecoveryOnABackupAsksAboutAThiefsVersion` shows what remains.

## In 0.9.0

A third model tried how well a countersignature would tell the two histories apart. It can come before readers get the version, or after.

**Before.** The leader would wait for a publisher in the middle of each turn, for a round trip, or for a timeout if that publisher has died. Every publish would be slower, and any publisher could stall the rest. Not built.

**After.** A thief's newest version then has none, but neither has a true one for a moment. [A script](../experiments/recovery/countersign) measured that moment on the real programs, with a tag standing in for the signature: one call after each publish, and one entry that reaches the mirror in a checkpoint.
It had three nodes and a mirror on four busy cores, and 40 s for each row. Each tag starts a process, so a built one would do somewhat better.

| Versions a second | Moments at which the mirror's newest version had none |
|---|---|
| 0.2 | 9 of 714 |
| 0.8 | 49 of 727 |
| 10.7 | 406 of 687 |

So an ordinary recovery of a busy origin would mostly look just like a theft, and always while any publisher runs 0.8.0. `recover` would have to refuse the manual's command there, with nothing for the admin to go by, or adopt the version as it does now.
It would help a quiet repository, for a second log entry and a second announcement with every publish. That was not built, and the bug stays open.

### Always asking, built

A fourth model found that no option had been built for this case, and built the only one that needs nothing of publishers: `recover` asks about every version that only servers have ([the patch](../experiments/recovery/always-ask.patch)).
The expected failure then passed. But [on the real programs](../experiments/recovery/always-ask), the question about a true version 2 and that about a thief's were the same, but for the time:

    the log lacks versions that servers have, and only the online key vouches for them:
      2  by "admin" at 2027-01-10T21:14:47Z  ""
    if the origin published one, as it did if its disks have gone back in time, keep that history with --adopt 2

A thief can choose the name and the time too. So an admin who doesn't know of the theft adopts both, and one who does has `--stolen`. Meanwhile 6 of the first 22 older recovery cases, which script `recover` as the manual does, stopped at their recovery. The patch was dropped.

**Why nothing else can do better** while the origin takes publishes from 0.8.0: all that survives of such a publish is signed by the online key alone, so its thief can make the same bytes.
