# A parallel update names two versions

State: open

**Found by** a model, in its simulation of recorded clients, while it mended [the general case](one-apt-update-names-two-versions.md).

**How it showed.** A client asks for three repositories at once, of which two have changed. The answer for the third names the old version in `Slipway-Version`, and the others the new one. All of the content fits the new one.
In the model that is 2% of a polling micromamba's commands, and 0.1% or less of other tools'. Among errors and prompts it is up to 11%.

**Cause.** The first answer must name a version before it is known whether the client will ask for all the changed ones together, and so move. The visit goes by what that client did last time, and has nothing to go by at its first move. A retry after a prompt also looks like a new command.

**Test.** `TestKnownAParallelClientsAnswersNameOneVersionFromItsFirstMove` is expected to fail.

**What was weighed.** Holding the unchanged entry point too would take one of the client's three or five connections, and keep the changed ones from meeting. Refusing the move would keep such a client a command behind, for a header that no package manager reads.

## After a failed answer

The check of the promises breaks its rule `visit-retry` in this way on the real programs: in three of four runs of seed 93105, and one of twelve of 93104, with storms of faults.
A lone pacman's second database breaks off after 3 to 6 s. It asks the next redirector, and that answer and the third name a newer version than the first did. Once the next update had three names, too.
Those databases never change, so no content was mixed, and these runs don't show whether changed ones would be kept apart.

From reading the code, `Visit.Ask` guesses whether a request begins a command before it settles the answer that is owed for that path, and so before it knows of the failure. That hasn't been tested.
