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
The repository has no URL without the plugin, so it fails and can't be stale. The price is that dnf 5 and PackageKit can't use this recipe.

pacman had the same fault, and has no hook before a refresh. `XferCommand` would apply to every repository, and sees one URL at a time. So a script goes ahead of it in `PATH`.

## An install days later
A cached container layer has an index from an expired version, and got 410 for packages that had never changed. Updating the index from inside an install isn't possible: apt has
chosen the packages by then. But moving only the list is safe, because apt and pacman check each package against the hash in their old index. What they accept is that version's
file, wherever it came from. `pin --renew` does so, and names the command to run for the rest. It asks no server while the version is under half the retention old.

## No locks
The floor, the list and the disk cache each took `flock`. A reader suspended by Ctrl-Z, or in a paused container, held it for ever. A timeout would only turn the hang into a failure.

- The floor is now a folder with a file for each root, and is the highest of them. Nothing is replaced, so nothing can be replaced by something lower.
- A tool's list must be one file. Writers make a draft first and delete lower drafts, so a late writer's rename fails (`internal/pinlist/file.go`).
- The cache checks every hit against its hash, so a race on its cursor costs a miss. Its lock had never been needed.

## With the origin down
- **A new client** knew only the origin. The whole signed list in `repo.toml` would be stale within a day and void after a rotation, so the file gets plain addresses, used to fetch the
  list. It takes a command, `repo refresh`, since no mirror exists at `init`. Having admin commands rewrite the file unasked would break the 0.3.0 programs that are handed it.
- **Mirrors that aren't listed** are asked after the origin, not before, so revoking one still takes its readers away.
- **A mirror that skipped the version** has neither its root nor its top node: every publish changes that, even back to the same content, since times differ. The client now keeps both.
  We considered proving a file unchanged by its time in a later version, which would cover every folder. An import that keeps its source's times makes that unsound.
