# An index lands without a package that another job has deleted

State: fixed

**Found by** a model that tried 0.5.0 as a release engineer would.

**How it showed** An indexer listed the pool at one version, a clean-up job deleted a package, and the index then landed over that base. Both exited 0.

**Cause** `--base` guards only the paths that are written.

**Fix** `publish --depends PATH`, which the manual's loop uses. The origin compares the base's folder with the head's, at the cost of what others have changed.
A path that neither the base nor the result has is refused, since a mistyped one would guard nothing. Making the whole prefix a dependency by default would have jobs with separate indexes conflict for no reason.

**Test** `TestDependencies`, and the script `depends`, which runs the manual's loop with a deletion in the middle.

**Cost** A job has to name what it read. `revert --run` has no such flag.
