# Recipes that can't give a wrong result

The recipes of 0.3.0 were right if followed to the letter. Checks from outside ran them as people and timers do, and got wrong results with exit 0.

## The rsync daemon
We had tested rsync 3.5, which changes into the module's folder once. Debian's 3.2.7-1+deb12u6, when it can't chroot, lists from there too, but `strace` shows it
opening the module's path again for every file. So it listed one version and sent the files of the next.

| Option | Why not |
|---|---|
| `use chroot = yes` in the recipe | Kept, but alone it does nothing for a daemon that is already set up, and shuts out one that isn't root. |
| `latest` stays put for every process | A web server or a shell would never see a new version. FUSE can't tell `readlink` from a walk through the link. |
| It stays put while the process's working folder is in that version | `/proc/PID/cwd` can't be read for another user's process without privilege, and that is the usual case. |
| A second symlink that stays put | Again nothing for existing daemons. |
| **It stays put for processes named `rsync*`** | Chosen. `/proc/PID/stat` is readable by all, and gives the start time that tells a reused id apart. |

Going by a name is not elegant. It costs one read of `/proc` for each lookup of `latest`, and does nothing where the mount can't see the process. That is why the recipe has both.

## dnf
With `metadata_expire=never` and a list that only `slipway pin` rewrote, `dnf upgrade --refresh` said "Nothing to do" for ever. dnf 4 has no hook but plugins, so there is one.

- **Setting `baseurl`** from the plugin is the obvious way. dnf names its cache folder for the first URL, so each command would fetch the whole index and leave a folder behind.
- **Rewriting one list file** keeps the cache. But dnf reads the list again to download, so its own timer could move the pin under an install that waits at the prompt.
- **Chosen:** an unnamed file under a fixed descriptor, `file:///proc/self/fd/200`. The URL is constant and the content private. A test runs `makecache` while an install waits.

The pin happens when dnf loads the repository, not at start-up, so `dnf remove` and `dnf -C` need no network. dnf fills in its own variables, so every way of writing one works.
The repository has no URL without the plugin, so it fails and can't be stale. dnf 5 loads no such plugin; see [below](#dnf-5).

pacman had the same fault, and has no hook before a refresh. `XferCommand` would apply to every repository, and sees one URL at a time. So a script goes ahead of it in `PATH`.

## An install days later
A cached container layer has an index from an expired version, and got 410 for packages that had never changed. Updating the index from inside an install isn't possible: apt has
chosen the packages by then. But moving only the list is safe, because apt and pacman check each package against the hash in their old index. What they accept is that version's
file, wherever it came from. `pin --renew` does so, and names the command to run for the rest.

## No locks
The floor, the list and the disk cache each took `flock`. A reader suspended by Ctrl-Z, or in a paused container, held it for ever. A timeout would only turn the hang into a failure.

- The floor is now a folder with a file for each root, and is the highest of them. Nothing is replaced, so nothing can be replaced by something lower.
- A tool's list must be one file. Writers make a draft first and delete lower drafts, so a late writer's rename fails (`internal/distro/pinlist/file.go`).
- The cache checks every hit against its hash, so a race on its cursor costs a miss. Its lock had never been needed.

## With the origin down
- **A new client** knew only the origin. The whole signed list in `repo.toml` would be stale within a day and void after a rotation, so the file gets plain addresses, used to fetch the
  list. It takes a command, `repo refresh`, since no mirror exists at `init`. Having admin commands rewrite the file unasked would break the 0.3.0 programs that are handed it.
- **Mirrors that aren't listed** are asked after the origin, not before, so revoking one still takes its readers away.
- **A mirror that skipped the version** has neither its root nor its top node: every publish changes that, even back to the same content, since times differ. The client now keeps both.
  We considered proving a file unchanged by its time in a later version, which would cover every folder. An import that keeps its source's times makes that unsound.

## From recipes to `slipway setup`
By 0.5.0 the recipes were 156 lines of shell that a user copied and edited, for one source. Models that tried them as users would found that a [second apt source froze the first](bugs/v5-12-second-apt-source.md),
that [dnf 5 missed versions](bugs/v5-16-dnf5-recipe.md), and that [proxies and outages](bugs/v5-32-recipes-proxy-and-outage.md) failed the whole update. A fix to a script reaches nobody who has edited a copy.
So the logic moved into the program, and what `setup` writes is settings and stubs. A model wrote it and its tests.

### apt
Every apt bug had one cause: our code didn't know what apt was doing. A hook isn't told the sources, the lists folder or the `-o` options.

| Option | Why not |
|---|---|
| Keep the hooks, and loop over all sources | It mends the frozen source only. The pin still moves for another lists folder, and a hook's failure is still the update's. |
| Wrap `mirror+file`, and parse its messages | It takes over other people's `mirror+file:` sources, and relays a protocol that is no harder to speak. |
| A method that downloads through Slipway's own client | Not built. It would verify every byte and race stalled mirrors, but would bypass package caches and apt's rate limit, and download as root. |
| **A `slipway://` method that redirects** | Chosen. apt sends it the whole configuration, names the source in each URI, and marks an update's requests `Index-File`. |

The redirect carries the other servers as `Alternate-URIs`, so failover stays apt's. The pin is in `lists/auxfiles/`, which apt's clean-up of unknown lists spares.
A user who can't write there now renews in memory, where the script could only print a message.

| `apt-get update`, once each, on loopback | Exit | Time |
|---|---|---|
| 0.5.0, servers refuse | 100 | 37 s |
| Now, servers refuse | 0, with a warning | 10.1 s, of which 7 s is apt's own retries |
| The same with `Acquire::Retries "0"` | 0 | 3.2 s |
| Three servers frozen, no retries | 0 | 6.1 s; the method alone took 6.0 s with 33 silent ones |
| All is well | 0 | 0.15 s |

### dnf 5
Its actions plugin runs a program once the repositories are configured, and lets that set options in this process alone. The trouble is the cache, which dnf names for the first URL.

| Option | Result |
|---|---|
| A pinned `baseurl` | A new cache, and a whole index, for each version. Not tried again. |
| A list file that is rewritten | 0.5.0's recipe. dnf prints URLs from its cached copy of the old list, and two commands share the file. |
| dnf 4's unnamed file | A child can't open one in its parent. |
| A constant dummy `mirrorlist` to name the cache, beside a pinned `baseurl` | **Our wrong guess.** We built it, expecting both to be tried. dnf 5.4.6 ignores `baseurl` when there is a list. |
| **A first `baseurl` made of variables** | Chosen. The cache is named before they are filled in, and `--location` passes over it to the plain URLs that follow. |

Two surprises. dnf's error replies aren't valid JSON, since the quotes in the message aren't escaped, and an unset option is such an error. And the hook runs for commands that load nothing, so it may warn but not fail.
It also marks the cache as expired: an age is counted in whole seconds, so we don't rely on `metadata_expire=0` alone. With neither, the upgrade test fails.

### Proxies
apt-cacher-ng refuses `/head`, so simply following apt's proxy would have broken machines that work today. Our first plan was to connect directly after any 403.
But then a mirror could draw a client out from behind its proxy, and a Squid's refusal is its owner's decision. So we ask the proxy for its own front page, where apt-cacher-ng answers `406 Usage Information`.
Other caches that pass only packages aren't recognised; name the servers in `no_proxy` for those.

### Smaller choices
- **No shared files.** dpkg and rpm refuse two packages that own one path. So each source has its own stub and its own copy of dnf 4's plugin, and any one of them serves all.
- **Each source has a copy of `repo.toml`.** That broke "one version in one command" in dnf 4's plugin, which told repositories apart by that file's path. `TestSourcesOfOneRepositoryGetOneVersion` caught it.
- **Stubs find the program by `PATH`.** The path of the running program is wrong under `--root`, and may be in a home folder.
- **Keys are parsed**, by ProtonMail's go-crypto, to refuse a secret key before it is written for all to read, and to give pacman the fingerprints. The program grew from 46 to 49 MB in all, and the library adds about 0.3 ms to its start.
- **pacman keeps its wrapper.** There is still no hook before a refresh.

The tests run apt 2.6, dnf 4.14, dnf 5.4.6 and pacman 6.0. In a Debian sid chroot, with the real paths, we also ran apt 3.3.5, aptitude, python-apt, dnf 5 and pacman 7.1 by script. Fedora, Arch and PackageKit were not run.
