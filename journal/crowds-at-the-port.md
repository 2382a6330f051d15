# 5,000 mirrors and a farm at the control port

With 20,000 open files, [the port](control-port.md) gave mirrors 2,222 connections and closed the least recently used. Mirrors call in turn, so above that number nearly every check-in
paid for a handshake. The admin's key got 277 connections, and 400 builders open 2,800.

A handshake costs the node a little over 1 ms, so 5,000 mirrors and 400 builders need about 5 s of two cores, and then nothing. In [the trial](experiments/check-ins/run.sh) the mirrors connect
at one moment, each from its own address. A second later come the builders, on one key and from one address that the node has never seen. The node has two cores and the callers six. Each row is one run.

| | Later handshakes a second | Later check-ins, p99 | First check-in, p99 | Builders' tickets, p99; failed calls | Node's CPU in 30 s; peak memory |
|---|---|---|---|---|---|
| Before | 630 | 16 ms | 10.5 s | 1.7 s; 0 | 32 s; 223 MB |
| Room: more files, borrowing between classes, idle connections closed first, 2,048 strangers | 0 | 1 ms | 8.5 s | 4.9 s; 0 | 17 s; 507 MB |
| And handshakes take turns | 0 | 2 ms | 10.6 s | 9.1 s; 400 | 21 s; 375 MB |
| **The same with 1,024 strangers** | 0 | 2 ms | 10.7 s | 4.7 s; 0 | 20 s; 378 MB |

Turns are for callers that the node already knows. With the node on one core, a publisher's worst time during the crowd was 0.24 s in the last design, and 0.70 s with room alone.

**What it costs.** A farm at an unknown address queues with the crowd until its first call is answered, and so waited 3 s longer. A kept connection takes about 50 kB. One granted key
may now have 4,096 calls waiting, not 1,024, each with up to a megabyte.

**Wrong guess:** that more room for handshakes could only help. A caller dials again after 2 s of silence, so a queue longer than that breeds work.

**What failed.** With all the callers on one core, their own handshakes saturate it, and in most such runs no design let the mirrors in within 30 s. The node was half idle, so those say
nothing about the fleet. Several other runs were void because a restarted lone node was waiting for a vouch.

**TLS resumption isn't used, and its gain wasn't measured.** Once connections are kept, a crowd follows a restart or an election. Go's ticket keys belong to one process, so few tickets would be valid then, and a resumed
handshake still pays for the key exchange.

**Also seen.** Granting 5,000 keys in turn took about a minute of the node's CPU.
