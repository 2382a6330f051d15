# Checks before a publish, and hooks after it

A model made these for 0.6.0. [The manual](../docs/pipelines.md) has the result. A trial as a release engineer had found that Slipway signed a half-copied tree, and that a stuck pipeline raised no alert.

## Where indexes are checked
| Option | Verdict |
|---|---|
| At the origin, as a rule at the serial point | Not built. It would cover every way in, but would parse 50 MB of `Packages` in a publish's turn, and put three formats into the code that every node must agree on. |
| **A command for `--check`** | Chosen. A working copy that passes is what the version has. It can't help a source that lacks the packages, for which there is `--depends`. |

Debian's format is read by `pault.ag/go/debian`. rpm's and pacman's are XML and tar, so the standard library reads them; pacman's own library needs cgo.

Hashing 400 GB for each publish would have made it useless, so files that passed are remembered by inode, size and both times. The working copy's record has SHA-256 sums already, but is locked
while `--check` runs, and has no SHA-512. With 60,000 packages of 16 kB in the page cache, on three cores of a loaded machine, three runs took 2.9 to 3.7 s, and 2.3 to 2.4 s with that memory.
The first version opened each file through `os.Root` and looked up every folder again for each. It took 8 to 20 s with the memory, though on a tree with four times as many folders.

Real tools' output decided two rules. A `Release` lists forms of an index that aren't shipped, so one form of each is enough. And `apt-ftparchive release . > Release` lists the start of its own output.

## What a dry run counts
| Option | Verdict |
|---|---|
| The sizes of the changed files | Not built. A promotion of 250 GB would cost 250 GB by that count, and costs nothing. |
| What the origin lacks, as an upload asks | Not built. The origin has staged and half-uploaded objects that mirrors don't, and the question keeps them. |
| **What isn't public, by a call of its own** | Chosen. The uploader runs as usual against a stand-in that adds up the compressed records. It tells nothing that the public port doesn't. |

The stand-in first embedded the real origin, and overrode three calls. When a fourth way to upload was added, a dry run sent its content that way, and sometimes said 21 B for 6 MB.
It now has only the call that asks, so a new one doesn't compile until it is handled.

Patches aren't tried, so the figure is an upper bound. It goes to standard error, since scripts compare the dry run's output.

## A handful
The guard refused replacing two nightly images of three, so every script would have carried the flag. It now ignores up to 10 files and 100 entries. Emptying a queue of 30 still needs the flag,
since that looks just like a disk that wasn't mounted. At first that let [an empty source delete a folder of 10 files](bugs/new-empty-source-deletes-a-handful.md), so now a file must be left.

## watch
It reports every version, though a slow mirror skips some, because announcements and purges are per version. A command that fails stops it: going on would lose that version silently, and retrying could repeat a mail for ever.
It keeps no state of its own, since its output is a log that `--after` can read.

## Metrics are public
So they have no publisher's or stage's name, and no size. They do show that some stage exists, as the checkpoint did already.
