# Publishing whole sets

A publish sends only what changed, and trusts the head for the rest. Checks from outside found four ways in which 0.3.0 signed a version that was
neither what its publisher had nor what anyone else had, and exited 0. In each, the publisher's idea of "the rest" was out of date.

## Winning a conflict
Publish `b.deb` and an index, and revert that. The working copy still has both, and its record says that they are published. The next index
conflicts, `--overwrite` wins, and the version names a file that it lacks.

| Option | Why not |
|---|---|
| Carry every path at which the head differs from the copy | It undoes other people's unrelated work, which breaks **Saved** |
| Carry only the files that the head lacks | It brings back what someone removed on purpose, and still mixes `Packages` with another's `Packages.gz` |
| Refuse only for the versions that touched the conflicting paths | A later version may have deleted the file and touched nothing else |
| **Refuse if the head has deleted or changed any other file of the copy** | Chosen. It also refuses some harmless cases; `--base` or `checkout` then says which side is meant |

What others have only added can't break the copy's set, so it stays and is no cause for refusal.

Comparing the record with the head may walk every manifest, so the request is first sent without `--overwrite`, and most need no more. After a conflict the
copy is read again and compared with one version, which becomes the request's base. Checking and then sending with `overwrite` would leave a gap, in which
another publish could delete the file and be overwritten unseen. A test puts a publish in that gap.

`revert --overwrite` had the same fault, with the reverted version as its set, and has the same cure.

## After a recovery
The record takes as published what the origin may have lost. 0.3.0 knew that and printed a warning. The same comparison now runs until it has once passed,
and here any difference counts, since a lost deletion looks like someone's addition.

## A repointed symlink
Records are filed under a tree's real path, so the next snapshot behind `current` had none, and only added. Filing them under the name as typed would give
one directory two records that drift apart, and orphan those that exist. So the state folder notes where each name last led, and the record moves with the
name. If the new target has a record too, the one used last wins, and only for the same prefix.

A tree under a new name still has no record, as documented. It now says so when the origin turns out to hold some of its files. A path in `--paths-from`
that is in neither the tree nor its record used to be passed over with a warning. It is now sent as a deletion, and so conflicts if the head has it.

## Dates in apt's indexes
apt keeps the `InRelease` with the later `Date`, without a word, and then asks for packages that a revert has removed. The first plan was a check in the
`revert` command. But pointing `current` back, or `--sync` from an old snapshot, does just the same. So the origin checks every change to a file of that name:
it has both files at hand, where a publisher would need round trips in each publish, and it covers 0.3.0's publishers too. dnf and pacman accept an older
index, given the new modification time.

`revert --run` builds the result's manifests in memory, checks them out, and sends what the command changed together with the revert. Publishing first and
signing second would have been simpler, and would have put the stale index on the mirrors in between.

A revert that the publisher works out has other changes once it has landed, so its retry can't be known by their digest. A retried `revert --to` would then
undo whatever came since. Its receipt names the intent instead, and is looked for before anything is read.

## Replacing a folder
`--delete DIR` with new content emptied the folder and filled it again, so every file got a new stamp and counted as deleted. The origin now walks the old
folder beside the changes and prunes what they don't name. A random test holds that the tree and the counts are those of sending only the differences.
`--sync` is the same walk, with each pruned entry compared with the base.

Having the publisher list the deletions would have needed no change to the origin. But a file added after it looked would survive, in a version that claims to
equal the source.

## Left as it is
Changes to different paths both land, by design. If one publisher deletes a package and another then publishes an index that names it, with no path in common,
nothing conflicts; the same goes for a plain revert of an index after its packages were deleted. Slipway doesn't read indexes. Publishers that share one
should delete in the publish that drops the name, or later, and can verify with `--check` or `--run`.
