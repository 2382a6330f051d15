# Crossing the volunteers' features

A model that had not seen Slipway used 0.8.0's new features from the manual, with the built program in one network namespace. It ran three origin nodes with a retention of 2 minutes,
three mirrors, a listed cache, and three redirectors under one name. The clients were stock apt, dnf, pacman, micromamba and curl, with twelve packages of 1 MB each. The authority was Pebble. Full disks were real, on tmpfs.
Most cells were run once, and none under heavy load.

The tutorial ran as printed, and the guides were enough to set the rest up.

## What was crossed

A dash means not tried.

| | Kill and rerun | Full disk | Expiry | Embargo | Takedown | Recovery |
|---|---|---|---|---|---|---|
| Listed cache | See below | Made room, gave right bytes, restarted | 410 | Gave no staged bytes before the spread | 451; also from its first answer after being down | Served with no origin; listed again by itself |
| `monthly_limit` | Lost the download that ended just before the kill | **Lost the count; fixed** | Unlisted once its version had expired | - | Complied at the limit | Stayed at its limit; `recover` asked for its address |
| `sync_hours` | Still resting | - | Unlisted once its version had expired | Gave no staged bytes | Complied while resting | Kept resting, and answered `recover` |
| `keep_free` | Still stopped | Stopped at the margin, and served on | As above | - | Complied with half a version fetched | Answered `recover` |
| `unlist`, records, `/sponsors` | Outlasted a leader's kill and a restart; repeats are harmless | - | - | - | An unlisted mirror complied | `unlist` and the history were lost, as the guide says |
| The environment | Ran origin nodes and a mirror | As `keep_free` | - | - | - | - |
| `--acme`, `--tls-listen` | Kept its certificate with the authority down; got another on an empty disk, with a peer dead | Got and saved a certificate | Renewed 60 s certificates twice, in time | - | 451 by HTTPS | - |
| `--peer` | One dead: installs passed. Two: 503 for indexes, packages still redirected. One frozen: the others answered. | Installs passed, and the version advanced | 410, but see below | 404 | 451 | Followed |

With the cache dead before an install, all four package managers passed. With it killed in mid-download:

| Client | One entry | Two entries |
|---|---|---|
| dnf | Passed | Not needed |
| micromamba | Passed | Not needed |
| apt | Failed once, passed once | Passed |
| pacman | Failed | Not tried: no download of its was at the cache at the kill |

That is what [the guide](../docs/redirector.md) says of a mirror. A sponsor's markup was escaped, and a contact showed on none of the origin's public pages that were fetched. A revoked cache left the list and `/sponsors`.

## Fixed

- On a full disk the month's count wasn't saved, so a restart forgot all that had been sent since: 41 MB here. It is now written over the old file, and the same run lost nothing. That can't help a copy-on-write file system, or a disk that was full before the first save.
- `SLIPWAY_MONTLY_LIMIT=2TB` was ignored in silence, where the same slip in a flag is refused. A server now warns. It doesn't refuse, because Kubernetes sets such variables for a service named `slipway`.
- `slipway health` printed no reason for a 503, and `SLIPWAY_NO_RELAY=yes` got a message from Go's parser.

## Traced later

- **503 for an expired version.** A cache, and so a redirector, fetched every object through the newest version's session, and heard of an expiry only when it renewed a hold. That waits a whole retention longer while the session's mirror refuses, as one does at its monthly limit.
  Meanwhile a miss looked like a failure of the sources. The resting mirror was a wrong lead: the fault needs none. A miss that the sources refuse is now asked again through its own version's session, which finds a holder or gives 410.
  Using that session first would save a round, but every miss in an old version would then wait for a hold, and one reader's expiry would fail another's fetch of the same object.
- **A cache's `/latest` stayed behind** while every mirror rested. A pin is content with a mirror's version for ten minutes, even if that mirror says that it is behind. A cache that has been told of a version for 10 s now asks for it by number, which reaches the origin.
  Asking at once would send every cache to the origin in the second that a version takes to spread.
- **`unlist` and the records** were lost with the origin's disks. An unlisted mirror then got readers again in silence, and nothing could give a dead mirror's contact. [Both are now in backups](fleet-records.md#where-the-records-live).
- **A frozen cache** made apt wait out a timeout for one package after another. That is apt's doing, and a frozen mirror does the same. With a plain HTTP server that redirected to a socket that never answered, apt 2.6 took all six redirects within 10 ms, and then waited two timeouts for each: 12 s with a timeout of 1 s and no retries.
  So no request reaches a redirector after the freeze. Only holding each redirect back until the package before it had arrived would help, and a redirector can't know that.

## What remains

- A mirror that was catching up at 195 MB/s fetched 107 MB under a limit of 30 MB. Against a real limit, that half second is nothing.
- For its first seconds, a recovered origin's `status` left out a key that had never checked in. Then it called that `silent`, not `never`.
- `unlist` with a mirror's key says that it "may not grant or revoke keys".

## Not crossed

The turn of a month, the hours opening by the clock, pacing over days, a container engine, TLS-ALPN challenges alone, package managers by HTTPS, a partition between redirectors, GeoIP, a key that passes from a mirror to a cache, and a full disk at the origin.
