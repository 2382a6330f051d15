# A lasting download link

**The problem.** A pinned URL dies with its version, so a collection had to keep mirrorbits or MirrorManager for its ISOs. [The manual](../docs/redirector.md) has the result. A model designed, built and measured this.

This is the design of 0.6.0 and 0.7.0. [Long polls and probes](redirector-liveness.md) have replaced its survey, and [write-once paths](immutable.md) its rules for resuming.

## Who holds the version

| Option | |
|---|---|
| The origin's register | It is gone while the origin is down, and is each mirror's own word about its inside. |
| The list's `fresh` flag | It names no version, and no takedown. |
| A long poll of each mirror | Quickest to see a death, but 600 state machines. Not built. |
| **A survey of them all, every 5 s (kept)** | One small request for each mirror, and one table that never changes. It has run with only three mirrors. |

Naming each mirror's own version, if the file is the same there, would use the slow mirrors too. But then the number in the answers would go up and down.
Naming the newest at once would give the first mirror all the readers, so a version waits for half of the weight, for 10 s at most.

## Resuming

curl, wget and aria2 resume with a bare `Range`, and follow the redirect to the new version. Nothing in the request tells which bytes they have.

| Option | |
|---|---|
| Refuse every such request | A release's ISO could never be resumed, and aria2 would use one connection. |
| Search the retained versions, as unpinned URLs do | Splices a download that was begun three days ago. |
| Remember what each path has given | Splices after a new install, or behind two redirectors. |
| **Both of the last two (kept)** | A small file for each path, and one search for each change. A path that has changed is never resumed blindly again. |

### aria2

It asks the redirector with no `Range`, and sends that to the mirror. So it spliced, and only then failed on `Digest`. Three options were tried on nginx, with 120 fresh downloads each
(3 and 100 MiB, with 1 to 16 connections allowed). None of those failed.

| Option | A resume after a change |
|---|---|
| The redirector alone refuses ranges | A mixed file |
| The mirror sends no `Content-Length` | Exit 0, with the new file as `NAME.1` and the old part still under `NAME` |
| **The mirror refuses ranges too, when the URL says so (kept)** | Exit 22, and the part is untouched |

Only aria2 gets that URL. Others would lose their retries at the mirror, which are safe. On a real cluster, none of 200 fresh downloads of a changed path failed.

## Speed

A request is one lookup in the version's files, and a binary search in a region's weights. `trust.Shuffle` sorts the whole list, so only Metalinks use it.
It answered 42,400, 45,800 and 48,700 requests a second, and with a GeoIP database 45,400, 44,200 and 45,100. The first try met the target of 20,000, so nothing was tuned.

## In a browser

Headless Chromium downloaded a 30 MB file through a link once, with the right SHA-256.
Chromium 156 was then cut off after 10 MB, and resumed at the pinned URL with `If-Range`. It finished an unchanged file. After a publish of other bytes it finished the old file, with the old hash. After a takedown it failed.
