# `recover` publishes a change that was refused

State: fixed

**Found by** a model that checked recorded histories against the promises.

**How it showed.** A leader was cut off just as it logged a publish, which the next leader refused. Recovered from the former leader, the head had the refused file.

**Cause.** `recover` kept a log's end, committed or not.

**Fix.** It keeps an unproven end only if its holders, with their leader, are a majority, or the logs could have elected it. Otherwise it names the publishers and writes the changes to a tar.

**Test.** `TestAVersionWhoseNumberTheRecoveryHasReturns`, which used to demand the uncommitted file in the head

**Cost.** If such a version was acknowledged, and no store, mirror or state folder has its root, someone must publish the tar. That is so for a former leader's log, or one follower's of five.

A question was the first plan. But the operator can't answer it without asking the publishers, with the origin down meanwhile, and its `--up-to` would end all returns from mirrors. The tar loses nothing and can wait.

A follower's entry can still have been refused if its leader lost power before storing it. That is taken not to have happened.
