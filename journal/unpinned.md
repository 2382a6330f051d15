# Unchanged machines, and caches

## A URL with no version

**The problem.** A volunteer who switched broke every machine with a plain `deb` line. [The manual](../docs/unpinned.md) has the result and its figures.

| Option | |
|---|---|
| Redirect to the pinned URL | apt forgets the redirect at once, so it is no session, and costs a round trip a file. |
| The newest version only | Fails as nginx over rsync does: 22 to 24% of sessions at a publish a second. |
| And deleted files from older versions | Enough for indexes by hash. With plain ones 94 of 420 updates failed, which is the row with no header. |
| **And one version for a connection (kept)** | None of 1,203 failed. |
| One version for an address | A NAT's steady traffic would stay stale, or be moved on in the middle of somebody's update. Not built. |

A poller on one kept-alive connection would never see a new version, so asking for the first path again starts afresh. Behind nginx every request comes on a connection of its
own, so nginx names the client's in a header.

**Which files come back.** At first all did, and a suite that dropped its `InRelease` went on giving the old one. We then listed the names that tools start from, and conda and apk were missing from the list.
The rule is now the other way round: only packages and hash-named files come back (`format/filename`). A format that we don't know then gets a 404 for an old package, which is an error, where it got an old index with no error.
Reading the indexes to learn what they name was not built: it would help only the formats that we parse, and a mirror would parse on a reader's request.

A 404 for a package searches every retained version. The server remembers up to which version it has searched for a path, and runs two searches at a time.
Reads here don't extend retention: nobody has a version to finish.

**What it costs.** A deleted package stays reachable for the retention period, and two promises are gone. That is why it is off by default.

## A cache that outlasts a publish

**The problem.** Every version gives an unchanged package a new URL.

| Option | |
|---|---|
| Leave the version out of the cache's key | Gives wrong bytes for any name that is reused, an index first of all. |
| Redirect to a URL named by hash | Would suit any CDN. But such a URL has no version to expire with, and no one `Last-Modified`. Not built. |
| **nginx asks with `HEAD`, and keys on the hash and time (kept)** | No change to servers or clients, and the server still answers for every URL. |

With stock apt, dnf and pacman, a package was asked for in twenty versions and fetched once (`e2e/cache_test.go`). The time is in the key because a revert brings old bytes back
with a later time, and pacman keeps its stale database if it is given the earlier one. A CDN that can't make a subrequest still starts empty after each publish.

## robots.txt

We first exempted wget inside the file. It obeyed, and then saved `robots.txt` among the files that it copied, so a copy was no longer exact. It now gets 404, as it did before.
