# A command that looks like a poll is mixed

State: partly fixed; no rule can fix the rest

**Found by** the project's own manual; a model then measured what is left.

**How it showed.** Under 0.8.0, a lone client's command could be mixed within two minutes of one that asked for other repositories, or stalled for 30 s. In the model that was up to 5% of commands.

**Cause.** The commands "B" and "A B", with a pause after A, send the same requests as "B A" and then "B A". Only a guess tells where one begins, and without any, a client that polls never moves.

**Fix.** By a model. [The new rules](../visits.md) make one guess, and it needs a whole round to repeat, with each pause in its place. In the model's hardest lives up to 0.1% are mixed. Leaving the guess out is no cure: a poller is then stale for up to 30 minutes, and the move that must come in the end mixed 1% of dnf 4's plain polls.

**Test.** `TestACommandForOtherRepositoriesIsNotSplit` and `TestRecordedCommandsAreWholeAndFresh`. `TestKnownACommandThatLooksLikeAPollIsMixed` shows what remains.

**Cost.** dnf 4 and serial pacman are a command behind when several of their repositories change.
