# The test of a rebooted node sometimes rotted every copy

State: fixed

**Found by** CI, once.

**How it showed.** `TestARebootedNodeFindsAndMendsItsRot` failed: both rebooted nodes found their damage, and the third said that it lacked the object. Under the race detector, eight at a time on four cores, 12 runs of 166 failed. Without it none of 192 did.

**Cause.** The test's. Two nodes are a majority, so they can acknowledge a publish before the third has fetched it. The simulated clock stood still while the test stopped them and rotted their copies, so no sound copy was left. The detector shuffles the scheduler, which is why only it showed that.

Our wrong guess was that the repair's retries had stuck after an attempt that came before any leader. The third node's answer was simply true.

**Fix.** This test and `TestNodesWithRottenCopiesDoNotAllCountAsSound` first wait for the third node to have the version. No limit or assertion changed.

**Test.** The same load then gave no failure in 311 runs.

**Cost.** None.

The second test, which is expected to fail, later passed once in CI: a restarting node read its rotten copy, and mended it. It now rots the copies after the restarts. That edit has had no second reader.
