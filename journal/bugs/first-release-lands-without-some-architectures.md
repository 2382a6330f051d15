# A suite's first Release lands without some architectures

State: open; the one possible fix was built, and stops sound archives

**Found by** the model that wrote 0.8.0's guard, which [filed it as a limit](../resulting-tree.md#an-index-that-comes-before-its-whole-pool).

**How it shows.** A new suite's `Release` lists `i386`, and the publish lacks that whole folder. It lands, and `apt-get update` fails on machines that have `i386` turned on, until the folder is published.

**Cause.** A mirror that carries some architectures keeps the signed `Release` that it got. It sends the same bytes to the same head, so any rule refuses both or neither.

**What was tried.** [A build that refuses both](../experiments/first-release-needs-every-list.patch), unless a `.slipwaypartial` declares the gap, ran the 19 regression cases that name architectures or partial archives. `setup-apt-cant-leave-out-an-architecture` could no longer publish its tree, which is such a mirror, written as the manual allows. One more can't set up on either build.
So each such mirror would stop on the day that its master gains a suite, which is a release day. The mistake that it would catch takes nothing from any client, since the suite is new. It was taken out again. `check-indexes` finds the gap.

**Test.** `TestKnownNoDoubtfulListLands`.
