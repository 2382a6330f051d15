# dnf 5 with many signed repositories stays stale

State: open; 0.8.0 passes. Two fixes were built, and each brought a mix back

**Found by** a model that read [the fix for unsigned ones](dnf5-with-four-changed-repositories-stays-stale.md).

**How it showed.** With `repo_gpgcheck=1` and six changed repositories, six commands in a row, 4 s apart, got the old version. Two minutes of silence end it.

**Cause, by reading.** A refresh that finds nothing new reads each signature and no list. So does a dnf that is asking about a key, and to move that one would mix it. The rule for polls in any order is therefore off.

**Why no rule can tell.** Take a dnf whose repository A is current, and which lacks the key of B, C and D. It reads four entry points and signatures, waits at its prompt, and asks for B, C and D again. A second refresh of four current repositories can begin with just those requests.
With dnf 5.4 both have the same headers and new connections. It asks for only three at once, so those must be answered before a fourth can show which it is. The new version mixes the first, and the old one leaves the second stale.
More rounds don't help, since a command that is interrupted at its prompt sends a whole poll.

**The attempts.** A model counted the readings of each signature since its list was read or the visit moved.

| A poll is | Stale commands, of the case's six | What a tester then mixed |
|---|---|---|
| Two readings, and a last round with every changed repository | 1 | [A dnf that had declined the key once](dnf5-that-once-declined-a-key-is-mixed.md) |
| [Three readings, and two such rounds](../experiments/visit-rules/count-signed-rounds.patch) | 2 | [One that had been interrupted twice](dnf5-stopped-twice-at-its-prompt-is-mixed.md) |

A mixed answer is worse than a stale one, so both were undone. The second mix is far rarer than this bug, if that is ever weighed otherwise.

**A wrong guess** was that a prompt comes once for each key, and a poll for ever. Another was that it means one earlier reading: with lists in its cache, dnf reads a newly signed repository twice before the prompt.

**Test.** `TestKnownDnf5WithSignedRepositoriesGetsTheNewestVersion` is expected to fail.
