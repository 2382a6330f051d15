# Reads fail on a very slow link with a long queue

State: open

**Found by** a model, while it fixed [another bug](new-dripping-mirror-sets-its-own-deadline.md).

**How it showed.** On loopback shaped by `tc qdisc add dev lo root tbf rate 20kbit burst 3000 latency 12s`, with an MTU of 1,500, `get` of ten files of 30 kB exited 6 after 34 s. curl fetched them one by one in 134 s.

**Cause.** The client's requests run side by side, and are repeated when late. They overfill the queue: 210 packets were dropped, against none for curl. Then no request gets a byte within its 20 s.

**Fix.** None. With `--timeout 200s` the read succeeds, in 175 s. A first window of one request cut the drops to 30, but the read still failed, after 57 s. So the scheduler would also have to stop repeating late requests, which is how it gets past frozen mirrors. Each figure is of one run.

**Test.** `TestKnownAReadFinishesBehindALongQueue`, expected to fail.

**Cost.** None.
