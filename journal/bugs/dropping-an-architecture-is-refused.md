# Dropping an architecture is refused

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** reprepro leaves the `binary-i386` folder of an architecture that has ended. Deleting its packages was refused, with advice that changed nothing.

**Cause.** Every `Packages` in `dists` was judged, whether or not apt could reach it.

**Fix.** A list in a `binary-*` or `source` folder passes if each suite that it is in has a `Release` which lacks it. When a `Release` begins to list one, that is judged as new. `check-indexes` passes over the same lists.

**Test.** `TestWhatClientsCanUseIsNotRefused` and `TestTheOriginGivesTheSameVerdict`.
