# The control port: room for those who matter, and a way round a cut

## Connections

0.3.0 took 8,192 connections from anyone, and then stopped accepting. A revoked key, or no key at all, could hold them, and publishes failed.

| Option | Trouble |
|---|---|
| A limit for each address | Publishers behind one NAT share an address, and so may an attacker. |
| Refuse revoked keys in the handshake | A follower's grants may be stale, and the caller would get a TLS alert where it now gets a reason. Connections with no key remain. |
| Stop accepting when a class is full | A connection's class is unknown until it is accepted, so everybody waits in the same queue. |
| **Always accept, and evict within a class** | Every call is safe to repeat, so an eviction costs a retry. |

A connection starts as a stranger, and moves to its key's class with each call. Go's TLS stack will buffer a certificate message of 256 KiB, and a JSON call a megabyte, before
anyone is authorized. One allowance of 32 KiB for all that a stranger sends bounds both.

With 8,300 connections opened in turn under a revoked key, 0.3.0 kept about 8,190 and the next publish failed. Now it lands in 0.1 s, and the leader has 40 MiB resident.
Under 183,000 keyless connections in 12 s from the publisher's own address, each with 31 kB of an unfinished handshake, ten publishes took 42 to 85 ms and the leader peaked at 70 MiB.

**Wrong guess:** that least recently used would protect what matters. A log stream is one call that never ends, so it was the first to go in its class, and calls passed on by
a follower could fill that class. Streams now have their own, and passed-on calls count as publishers'.

**Still open.** A granted publisher can have 1,024 calls waiting ([now 4,096](crowds-at-the-port.md)), each with up to a megabyte of IDs. A lower limit would evict the calls of many machines that share one key.

## A publisher that reaches only followers

| Option | Trouble |
|---|---|
| Move the lead to a node that the publisher reaches | Two publishers with different cuts would pass it back and forth. |
| Followers pass on every call | The first node to answer would be used, and uploads would cross two links for no reason. |
| A `CONNECT` tunnel through a follower | TLS stays end to end, but Go's transport can't chain it after the user's own proxy. |
| **The follower proxies on request, and names the caller** | The leader must believe a member about who called. Members could already propose anything. |

The client tries this only once the leader has failed to answer it, and keeps trying the direct way meanwhile. When the leader's packets are dropped, that adds the 2 s of silence to each command.
