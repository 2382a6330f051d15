# A stock CDN as a mirror's front

**The problem.** Behind a cache that goes by URL, an unchanged package missed in every version. With nginx as that cache, and one package of 1 MB in 20 versions, apt, dnf and pacman each had 5% hits.
Slipway's client already had 95%, through `GET /objects/HEX`. [The manual](../docs/cdn.md) has the result, which is 95% for all four, in one run each. A model designed, built and measured this.

| Option | |
|---|---|
| Redirect to the oldest retained version that has the file | No new URL, but it moves at each expiry. Not built. |
| A URL with only the hash | The server has no index from a file's hash to its chunks, and no version to hold while it sends. Not built. |
| **The hash, the time and the path (kept)** | The server finds the newest version with that entry, and answers as for a pinned URL. |

- **The time is in the URL,** since a file that changes and changes back has a later `Last-Modified`, and apt would keep the one in between.
- **The URL ends in `/-`.** pacman asks for a signature beside the URL at which a package ended, if that looks like a package's, and apt does the like with `InRelease`.
- **Only known tools are redirected.** A listed mirror gets anybody's `curl -fO`, which would save the redirect's empty body and exit 0. So curl, wget and browsers still miss.
- **A late chunk can miss twice.** On a starved host the client's test counted a fifth too many missed bytes, in 2 runs of 13. We put that down to its asking again while the first request is under way.
  With the test's nginx merging such requests (`proxy_cache_lock`), 30 runs of 30 had none. That hid every repeated request, so the lock is gone again.
  `TestOnlyALateObjectIsAskedForTwiceByGET` confirms the guess on the simulated clock.
