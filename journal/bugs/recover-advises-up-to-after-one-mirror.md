# `recover` advises giving up versions that other mirrors hold

State: fixed, but for a mirror that nothing names

**Found by** a model that ran the `backup-expired` drill with twelve deleters, once in eight runs (seed 4).

**How it showed** `recover` ran on a backup of version 12, with one `--mirror`. Only that mirror answered. It had version 43 and knew of 48, so `recover` refused, and advised `--up-to 43`.
The drill obeyed, and acknowledged versions 44 to 46 were lost, though two other mirrors served 46.

**Cause** `recover` did take the list of the mirror that answered, and took it for the whole fleet. But a list waits up to 2 s at each hop, or far longer in a large fleet, and it leaves out mirrors that are stopped, private or failing a check.
That run's record was not kept, and nine more didn't repeat it, so a short list is inferred: a listed mirror that was silent would have been asked about.
With such a list made on purpose, the real programs did worse. The mirror knew of no later version, so `recover` dropped one and exited 0.

**Fix** Grants are in the checkpoint, which travels with the versions. `recover` asks about each mirror's key that no list names, before it advises anything.
The answer is `--mirror URL`, whose `/status` now gives its key's name, or `--without silent-mirrors`.

**Test** `TestRecoveryAsksAboutAMirrorThatNoListNames`, seen to fail without the fix.

**Cost** A key that was never used, or whose mirror is gone, needs `--without silent-mirrors`. So does an unlisted mirror on 0.5.0, which gives no name. `grant resume --all` then asks for names.

**What remains** A mirror that is in no list, and has no key of its own or was granted after all the evidence, is known to nobody.

## In 0.7.0

Nobody can ask an unknown server. But such a mirror then let the only copy of those versions expire, and said nothing.

**Fix** It writes their changes as a tar, and logs that. The checkpoint says whether the recovery turned versions down, so that 600 mirrors don't save a thief's.

| Option | Verdict |
|---|---|
| Always ask before going on without a majority's logs | The admin already gives up each lost node by name, and could only say yes. |
| Keep the versions until another `recover`, as after a `rotate` | A mirror with no key can't tell the origin, so it would keep an old tree for good. |
| **A tar on the mirror** | Chosen. It is what forks and left-behind nodes give. |

**Test** `TestAMirrorThatARecoveryNeverKnewOfSavesWhatWasMissed`, seen to fail without the fix.

**Cost** The tar stays until the mirror's operator deletes it, and only that operator is told. `TestKnownARecoveryAsksAboutAMirrorThatNothingNames` shows what remains.

**The first failure was not repeated** in [40 more runs](../fault-runner.md#a-deletion-that-spans-a-recovery) with twelve deleters, 12 of them with seed 4. `recover` advised `--up-to` in eight, each time with the newest version that any mirror was seen to serve.
