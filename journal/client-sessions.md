# Choosing a version, and keeping it

## When is an offer good enough?
Asking the origin whenever a mirror knows of a newer version would send every client there
for a second after each publish. Accepting any fresh heartbeat would let a mirror replay an
old root beside a new heartbeat. One number settles both: the last moment at which the root
is *proven* to have been the newest. That is its own stamp, or the time of a heartbeat that
names no later version. An offer is enough if that moment is under ten minutes ago.

The same moment tells a session when its version could first expire. It sends nothing for
half the retention from then, so under 48 h an ordinary session never contacts the origin.
With a retention of 6 s on a real origin, a slow `cat` finished 10 s after it began, and the
version was gone 3 s later.

Reading by hash would let an idle session go on reading whatever its expired version shares
with newer ones, and fail only at a changed file. So a session that has let its hold lapse
asks first, and then fails at once and for good.

## The mirror list
A wrong guess: that any mirror's copy of the list would do. In tests with real mirrors,
`pin --for apt` sometimes listed only the origin, because a mirror's copy was from before
the mirrors had joined. A list with fewer than four holders now asks the origin. Otherwise
a cached list is kept for 6 s for each mirror in it, so that refreshing costs a client the
same bytes a second at any fleet size.

## Stock tools
- `wget -N` kept the half of a file that a dying mirror had sent, and exited 0: its
  `If-Modified-Since` carried the partial file's time. The recipe turns that header off.
- Two `pin --write` at once could leave the lower version in the file, so the write happens
  under the floor's lock, and an overtaken pin starts again.
