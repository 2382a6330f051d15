# A parallel update names two versions

State: open

**Found by** a model, in its simulation of recorded clients, while it mended [the general case](one-apt-update-names-two-versions.md).

**How it showed.** A client asks for three repositories at once, of which two have changed. The answer for the third names the old version in `Slipway-Version`, and the others the new one. All of the content fits the new one.
In the model that is 2% of a polling micromamba's commands, and 0.1% or less of other tools'. Among errors and prompts it is up to 11%.

**Cause.** The first answer must name a version before it is known whether the client will ask for all the changed ones together, and so move. The visit goes by what that client did last time, and has nothing to go by at its first move. A retry after a prompt also looks like a new command.

**Test.** `TestKnownAParallelClientsAnswersNameOneVersionFromItsFirstMove` is expected to fail.

**What was weighed.** Holding the unchanged entry point too would take one of the client's three or five connections, and keep the changed ones from meeting. Refusing the move would keep such a client a command behind, for a header that no package manager reads.
