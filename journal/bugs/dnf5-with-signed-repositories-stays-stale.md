# dnf 5 with many signed repositories stays stale

State: open; 0.8.0 passes

**Found by** a model that read [the fix for unsigned ones](dnf5-with-four-changed-repositories-stays-stale.md).

**How it showed.** With `repo_gpgcheck=1` and six changed repositories, six commands in a row, 4 s apart, got the old version. Two minutes of silence end it.

**Cause, by reading.** A refresh that finds nothing new reads each signature and no list. So does a dnf that is asking about a key, and to move that one would mix it. The rule for polls in any order is therefore off.

**To try.** Count whole rounds of that shape: a prompt comes once for each key, and a poll for ever. Nothing has been built.

**Test.** `TestKnownDnf5WithSignedRepositoriesGetsTheNewestVersion` is expected to fail.
