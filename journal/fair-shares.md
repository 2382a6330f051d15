# Fair shares of a server

**The problem.** In 0.3.0 one address with 1,100 slow downloads, or 2,200 long polls, had every other client refused. 2,000 unfinished heads of 30 kB took a mirror to
958 MiB. With a limit of 1,024 open files, 1,200 idle connections stopped both serving and syncing.

| | 0.3.0 | Now |
|---|---|---|
| Another host's 20 fetches beside the slow downloads; beside the long polls | 0; 0 | 20; 20 |
| Peak memory with 2,000 unfinished heads: mirror; leader | 958 MiB; 2.4 GiB | 36 MiB; 58 MiB |
| 1,200 idle connections under a limit of 1,024 files | stalls | serves and syncs |

## Who gives way

| Option | Why not |
|---|---|
| A quota for each address | Any number is too high for an attacker or too low for a university's NAT, and behind a proxy it needs a setting. |
| Evict the busiest host's connection at accept | Behind a proxy the address isn't known until the head has been read. A NAT's own new connections would cut its running downloads. |
| **Two stages (kept)** | At accept only waiting connections give way, and there always are some. Requests are weighed once their address is known. |

Neither of the others was built. Nothing is taken from anyone until the server is full, and a request is cut only if that leaves shares more even, so an honest crowd of
single downloads cuts nobody.

Which waiting connection goes matters, because mirrors keep up to 32 ready for the next publish. The oldest would be theirs. The host with most would be a client that has
just dialled eight. So the wait is multiplied by the host's count, and a mirror's count as one. A long enough flood still closes them, which costs a handshake.

`X-Forwarded-For` is believed only from loopback unless a proxy is named. Trusting all private addresses would let anyone who arrives through a NAT gateway pose as many.

## Heads

`net/http` bounds a head's bytes, but 5,000 short lines cost it half a megabyte of map. A handler can't help, since it runs only when the head is finished. So the connection
charges for each byte and line as it passes. Counting lines alone fails: a body has line feeds too, and `net/http` reads 4 KiB ahead. The connection therefore stops at
the end of each head and is told the body's length. An ordinary head is free, so filling the budget shuts out only other large heads.

## Files

Connections get 704 of 1,024. The store turned out to be the larger user: it kept every pack open that it had read, and 400 GB is over 3,000 packs. It now keeps 96.
Opening them again was 4 to 7% of the CPU for verified sessions on a store of 181 packs. A mirror keeps to 1,024 files even where it could have more, so
the cost is that it serves 572 readers at once, where 0.3.0 took 1,024 downloads.

## Memory

The kernel's send buffers count against a cgroup's cap, and could be 4 MB a socket. Busy connections now share 8 MiB of unsent bytes (`TCP_NOTSENT_LOWAT`).
With a warm cache, 1,500 slow downloads and 400 fast ones, a mirror on two cores peaked at 177 MiB, with 2 MiB in its sockets and 780 open files.
That was read from `/proc` and `ss`. No run was made inside a cgroup.

## The access log

It is off by default because it stores addresses and nothing bounds its size. It is one unbuffered append for each request, as in nginx, and has no signal to reopen it:
`copytruncate` works with an appending writer.
