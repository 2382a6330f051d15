# Real input

The stand-in trees are generated, and so is their index. This run asks whether the main job works on the real thing: Debian's
packages with apt's own index and signature, beside Go's source tree, while servers are killed.

    apt-get download $(cat names)        # in an empty folder DEBS
    journal/experiments/real-input/run.sh DEBS WORK 120

## The run

- **Tree:** 245 Debian 12 packages (75 MiB) with `Packages` and a signed `InRelease` from `apt-ftparchive`, and Go 1.26's
  `src` (11,478 files, 122 MiB).
- **Servers:** three origin nodes and four mirrors, on loopback. Mirrors are held to 100 Mbit/s down and 200 up, so that kills
  land inside transfers.
- **Publisher:** without a pause, it rebuilds three packages under new versions, deletes the old files, regenerates the index,
  edits a source file and publishes.
- **Clients:** four loops of `slipway pin`, `cat` of the index, `get` of 25 packages that it names and `sha256sum -c`. Two loops
  of unmodified `apt-get update` and `apt-get download` of 25, set up by the recipe in `docs/reading.md`.
- **Faults:** `kill -9` for a random mirror every 3 s, back after 1 s; for one during its first copy; and for the origin's
  leader, which stays down for the middle 40 s.

It ran on 8 cores of a busy 32-core machine (load average about 100), with data in memory. The times show that nothing
stalled; they are not benchmarks.

| | |
|---|---|
| First publish | 2.3 s |
| Later publishes | 198, none failed; median 0.22 s, longest 1.1 s |
| Mirrors killed | 38 times; just before, 22 were sending and 3 were fetching |
| Sessions of 25 packages | 1,618 by `slipway` and 198 by apt; none failed, and every hash matched |
| Packages that apt had to take from another server | 325 |
| Pins that went back | 0 |
| Afterwards | Each mirror's newest version equals the tree, and `verify` passes on all seven stores |

## What it taught

It found no fault in Slipway. It found one in itself: `diff -r tree copy && rm -r copy` doesn't stop a script under `set -e`,
so an early run in which the publisher's loop had died printed a difference and went on to its summary.

Following the operator's guide word for word found more, both after `recover`:

- **`checkout` deleted the only copy of lost files.** A working copy's record said that they were published and the recovered
  head lacked them, which looks just like someone else's deletion. Dropping the record would be safe, but would turn every
  file that others had really deleted into a local addition, to be published again. Telling lost versions from kept ones needs
  the first recovered root, which expires. So a record keeps its epoch, and its first checkout in a later one replaces nothing
  unasked. The cost is one `--discard`, also for a copy that had lost nothing.
- **`log` stopped at the jump in numbers.** The key list already says where each key's range ended, so it now follows that.
