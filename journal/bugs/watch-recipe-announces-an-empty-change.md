# The example of `watch` announced an empty change

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed.** In an outage `./announce` ran with no input, and `watch` called the version done.

**Cause.** `slipway diff | ./announce` has only the status of its last command.

**Fix.** The example writes the changes to a file, and joins its steps with `&&`. Running every user's command with `pipefail` was weighed, but Debian 12's `sh` lacks it, and it would fail commands such as `... | head`.

**Test.** `TestTheWatchExampleAnnouncesNothingWithoutItsChanges`.

**Cost.** With this example an outage during the command ends `watch` with exit 1, and it must be started again with the `--after` that it names.
