# A command that looks like a poll is mixed

State: partly fixed; no rule can fix the rest

**Found by** the project's own manual; a model then measured what is left.

**How it showed.** Under 0.8.0, a lone client's command could be mixed within two minutes of one that asked for other repositories, or stalled for 30 s. In the model that was up to 5% of commands.

**Cause.** The commands "B" and "A B", with a pause after A, send the same requests as "B A" and then "B A". Only a guess tells where one begins, and without any, a client that polls never moves.

**Fix.** By a model. [The new rules](../visits.md) make one guess, and it needs a whole round to repeat, with each pause in its place. In the model's hardest lives up to 0.1% are mixed. Leaving the guess out is no cure: a poller is then stale for up to 30 minutes, and the move that must come in the end mixed 1% of dnf 4's plain polls.

**Test.** `TestACommandForOtherRepositoriesIsNotSplit` and `TestRecordedCommandsAreWholeAndFresh`. `TestKnownACommandThatLooksLikeAPollIsMixed` shows what remains.

**Cost.** dnf 4 and serial pacman are a command behind when several of their repositories change.

## A second look

A model printed nine of zypper's mixed commands. In six, the round that the guess went by had itself followed another request within half a second, so nothing showed that it was a command. apt's and zypper's one round must now have stood apart.
With [the other changes of that day](../visits.md#rounds-in-any-order), the four hardest lives went from 59 mixed commands of 640,000 to 31, and the worst client from 16 of 20,000 to 9. The stale ones rose from 39% to 40%, and among errors apt's from 32% to 44%, since a fifth of those commands follow another within half a second.
The other three were the pair above, request for request. `TestARoundThatFollowedAnotherRequestAtOnceIsNoCommand` was seen to fail without this.

A dnf 5 that was at a prompt while its version was lost is [no longer mixed](dnf-that-polls-keeps-a-lost-version.md).
