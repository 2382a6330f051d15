# dnf 5 with many signed repositories stays stale

State: partly fixed; two commands can be stale, and no rule can spare the first

**Found by** a model that read [the fix for unsigned ones](dnf5-with-four-changed-repositories-stays-stale.md).

**How it showed.** With `repo_gpgcheck=1` and six changed repositories, six commands in a row, 4 s apart, got the old version. Two minutes of silence end it.

**Cause, by reading.** A refresh that finds nothing new reads each signature and no list. So does a dnf that is asking about a key, and to move that one would mix it. The rule for polls in any order is therefore off.

**Fix.** By a model. A visit counts the readings of each signature since its list was read or the visit moved. After three, with every changed repository in the last two rounds, it is a poll. The case's six stale commands are now two, and a dnf that had polled three times has none.
The first form took two readings, and left one stale command, but [mixed a dnf that had declined a key](dnf5-that-once-declined-a-key-is-mixed.md).

**Test.** `TestDnf5ThatPollsSignedRepositoriesGetsTheNewestVersion`, seen to fail without the fix, and `TestDnf5ThatMeetsANewKeyKeepsItsVersion`. `TestKnownDnf5WithSignedRepositoriesGetsTheNewestVersionAtOnce` shows what remains.

**Why the first must be stale.** Take a dnf whose repository A is current, and which lacks the key of B, C and D. It reads four entry points and signatures, waits at its prompt, and asks for B, C and D again. A second refresh of four current repositories can begin with just those requests.
With dnf 5.4 both have the same headers and new connections. It asks for only three at once, so those must be answered before a fourth can show which it is. The new version mixes the first, and the old one leaves the second stale.

**Cost.** A number for each entry point in a visit. A dnf that is interrupted at its prompt twice, or loses its keys between two polls, and then accepts them, looks like a poller. It already did if its order was the same.

**A wrong guess** was that a prompt means one earlier reading. With lists in its cache, dnf reads a newly signed repository twice before the prompt. That second round leaves the current ones out, which is why the rule asks for them.
