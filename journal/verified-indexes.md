# Package managers get a verified index

**The problem.** A pin named servers, and the tool believed them. With no OpenPGP signature on the index, which `setup` accepts by default for dnf and pacman, a mirror could
[forge the index](bugs/unsigned-source-takes-a-forged-package.md), and with `--unsigned` a package too. Every tool checks its packages against its index, so verifying that one file is enough.
A model built what follows, and ran it with apt 2.6 and 3.3, dnf 4.14 and 5.4.6, and pacman 6.0 and 7.1.

## apt

The plan was only to fail when a package's hash can't be looked up. That left two holes: a forged index can remove packages, and an entry with no SHA-256 passed the lookup by its name alone.
So the method itself fetches whatever apt asks for without a SHA-256. That is the `Release`, a flat `Packages` that has none, and packages with only another hash.

A failed lookup fails the install only for `--unsigned`, whose lists may be from before this change. For a signed source it would refuse a sound install after any 3 s stall, and protect nothing.

`setup` leaves out an architecture that the `Release` lists and the tree lacks. To notice that it has arrived:

| Option | |
|---|---|
| Answer for the absent index | apt checks it against the signed `Release`, and a listed index is never optional. Not built. |
| Fail the update, and say to run `setup` | It would stop the other architectures' security updates. |
| **The method edits its own sources file (kept)** | apt has read that by then, so the packages come one update late, with a message. |

## dnf

A local Metalink carries `repomd.xml`'s hash, and dnf passes over a server whose index differs. dnf keeps a copy of it with the index, which is just the pin of that index.
That deleted dnf 5's pins by hash, and dnf 4's undoing of a failed load.

**A wrong guess.** An ordinary user's dnf 5 printed the URLs of root's last pin. We copied root's cache before dnf could, and nothing changed: dnf copies it again whenever the user's has expired, which ours always has.
A user's cache now has another name than root's, and we make the first copy.

### Keeping dnf off the origin

librepo takes the first entry that has a free connection, three by default, and knows no fallbacks. Of 24 packages, beside two mirrors and one package of another repository:

| From the origin, dnf 4 and dnf 5 | Before | Now |
|---|---|---|
| `max_parallel_downloads=20` | 9 and 8 | 0 |
| 10, with `max_downloads_per_mirror=1` | 9 and 9 | 0 |

| Option | |
|---|---|
| Lower the repository's `max_parallel_downloads` | What 0.7.0 did for `--mirror`. librepo takes the limit from the repository of the first package, so beside another the first server gave only 13 of 24. |
| Lower it for all repositories | It slows those that aren't ours. |
| Leave the origin out | A command would fail when its mirrors die. |
| **Repeat the mirrors until they have room for every download (kept)** | With the defaults one mirror has room enough. |

We feared a timeout for each repeat of a frozen mirror, and measured only one. librepo swaps a server that times out with the last entry, and that was the origin, which then gave every package.
So the list ends with a mirror. And [each mirror has room for every download](bugs/frozen-mirrors-send-dnf-to-the-origin.md), in case the others freeze.

## pacman

| Option | |
|---|---|
| A `file://` server first | pacman would ask it for each package, and print an error. Not built. |
| `CacheServer` for the mirrors | pacman 6.0 lacks it. |
| Run pacman twice | It needs all of pacman's options parsed, to split the command. |
| **Place the database, and take `Sync` out of the section's `Usage` (kept)** | pacman still checks the database's signature when it loads that. |

### libalpm

A socket-activated server on loopback is the source's only server. It moves the pin when it is asked for the database, and finds a package in the version of the system's database, or else in the pin's.

- **It sends the bytes, and doesn't redirect,** since a redirect names one mirror. A 500 MB package took 0.76 s, against 0.36 s straight from a mirror on loopback, and arrived whole when all three mirrors were killed meanwhile. The server peaked at 200 MB.
- **No mirrors follow it in the list.** A mirror that refuses Slipway's client would then be asked for the database, and believed.
- **Its port is privileged,** or any user could listen there while it is off.
- **With no systemd** the section has the pin and no `Sync`. Such programs then see no new version, as before, but take no forged one.

The units passed `systemd-analyze verify`, and the server ran under `systemd-socket-activate` with no capabilities. No running systemd, pamac or PackageKit was tried.

## Cost

Milliseconds with the server 80 ms away, in three alternating runs of each:

| | 0.7.0 | Now |
|---|---|---|
| `apt-get update`, three components, from nothing | 938 to 972 | 1,097 to 1,167 |
| The same with nothing new | 787 to 800 | 753 to 801 |
| `pacman -Sy`, from nothing | 454 to 467 | 377 to 389 |
| `dnf makecache`, from nothing | 908 to 949 | 977 to 1,025 |
| The same with nothing new | 732 to 809 | 589 to 756 |

Four clients then refreshed and downloaded a signed package over and over for 100 s: apt, dnf 4, pacman's wrapper, and pacman through the service.
Meanwhile 158 versions each replaced that package, and mirrors and origin nodes were killed or frozen twelve times. None of 386 rounds failed or went back.
