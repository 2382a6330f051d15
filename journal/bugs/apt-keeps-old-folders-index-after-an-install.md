# An install hides a change of folder from apt's update

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed.** After `setup` with another `--path` and `--mirror`, and one install, every update exited 0 and kept the old folder's index.

**Cause.** The update knows of the change by the path in the pin, and the install's renewal had rewritten that.

**Fix.** By a model. Only an update writes a pin for another folder. Two kin were found by reading and fixed too: pacman kept a former folder's database if that was dated later, and a source that went to another repository and back found its old pin, and kept the other's index.

**Test.** `TestAnInstallDoesNotHideANewFolderFromAptsUpdate`, `TestPacmanLeavesTheDatabaseOfItsFormerFolder` and `TestAptLeavesTheIndexOfARepositoryThatItHadMeanwhile`, seen to fail on 0.6.0.

**Cost.** Until that update, each install searches for servers again.
