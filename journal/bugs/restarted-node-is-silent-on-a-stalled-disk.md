# A restarted node is silent on a stalled disk

State: partly fixed (a publish can still exit 8)

**Found by** a model, in [a kill of all three nodes](../slow-syncs.md).

**How it showed.** Two nodes took connections and said nothing for 45 s. Readers and `status` hung on them, and a landing that had been saved exited 8.

**Cause.** A node listened at once, but served only when it had opened its store and its log. That takes five syncs in turn, or a rebuild of the index.

**Fix.** After 5 s the public port gives 503, and says that the node is starting. A shorter start still leaves its callers in the queue, which costs them less than a retry.

**Test.** `TestANodeThatIsSlowToOpenItsDiskSaysThatItIsStarting`, which waited 45 s without the fix.

**Cost.** None.

**What is left.** We had expected such an answer on the TLS port to spare the publisher its exit 8. By the code it wouldn't: a refusal is no progress, and neither is a stalled disk, or a publish would wait for ever on one that has hung.
The landing needs about 40 syncs from the kill, of which the start has five. So a publisher that hears no outcome for `--timeout` still exits 8, which is true, and running it again is safe.
`TestKnownASavedPublishOutwaitsARestartOnAStalledDisk` shows that.
