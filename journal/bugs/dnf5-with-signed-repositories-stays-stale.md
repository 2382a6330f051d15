# dnf 5 with many signed repositories stays stale

State: partly fixed; no rule can spare the one stale command

**Found by** a model that read [the fix for unsigned ones](dnf5-with-four-changed-repositories-stays-stale.md).

**How it showed.** With `repo_gpgcheck=1` and six changed repositories, six commands in a row, 4 s apart, got the old version. Two minutes of silence end it.

**Cause, by reading.** A refresh that finds nothing new reads each signature and no list. So does a dnf that is asking about a key, and to move that one would mix it. The rule for polls in any order is therefore off.

**Fix.** By a model. A visit counts the readings of each signature since its list was read or the visit moved. After two, with every changed repository in the last round, it is a poll. The case's six stale commands are now one, and a dnf that had polled twice has none.

**Test.** `TestDnf5ThatPollsSignedRepositoriesGetsTheNewestVersion`, seen to fail without the fix, and `TestDnf5ThatMeetsANewKeyKeepsItsVersion`. `TestKnownDnf5WithSignedRepositoriesGetsTheNewestVersionAtOnce` shows what remains.

**Why one remains.** Take a dnf whose repository A is current, and which lacks the key of B, C and D. It reads four entry points and signatures, waits at its prompt, and asks for B, C and D again. A second refresh of four current repositories can begin with just those requests.
With dnf 5.4 both have the same headers and new connections. It asks for only three at once, so those must be answered before a fourth can show which it is. The new version mixes the first, and the old one leaves the second stale.

**Cost.** A number for each entry point in a visit. A dnf that declined a key, and accepts it in its next command, looks like a poller, as it already did if its order was the same.

**A wrong guess** was that a prompt means one earlier reading. With lists in its cache, dnf reads a newly signed repository twice before the prompt. That second round leaves the current ones out, which is why the rule asks for them.
