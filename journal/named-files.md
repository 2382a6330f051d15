# Keeping an index and its packages together

Release 0.8.0 replaced this with the second option below: see [judging the resulting tree](resulting-tree.md). The search remains for reverts of unknown formats.

An index could land, or be restored, after another job had deleted a package that it names. Both exited 0. Only `--depends` guarded that, and a revert had no such flag.

| Option | Verdict |
|---|---|
| Make the prefix a dependency whenever a known index changes | Jobs with separate indexes would conflict for nothing, and nearly every revert in a shared tree would be refused. |
| Parse each changed index at the origin, and look each package up | Exact, and needs no base. But every publish would cost as much as its index is long, and an archive that is partial on purpose would be refused. |
| Run `check-indexes` on a copy of the result | The publisher would fetch the whole pool, and a deletion could still come between the check and the landing. |
| **Find what has gone since the index was made, and search the index for those names** | Chosen. It costs a diff, and reads no index unless something has gone. It needs no parser, so it also serves a revert of a home-made index. |

None of the first three was built or timed.

The rule is the origin's (`commit.namedFilesStay`), so it holds at the moment of landing. A working copy has no base, so the publisher compares its record with the head, and sends that version as `indexed`.

The origin now decompresses what publishers send. So a search is bounded, and xz is left out, since its decoder allocates whatever a file asks for. A list that can't be searched counts as naming any lost package of its archive. At first that was of the whole tree, which [was a bug](bugs/another-teams-deletion-refuses-a-sound-index.md).
`--allow-missing` is the way on when the search is wrong, as for a changelog that gives a deleted file's path.

The first search also read binary files, and the lab's random bytes "named" a file called `6`. An unknown format must now be text, and a name four bytes long (`TestAFileOfUnknownFormatNamesNothingByChance`).

What is left: an unknown format that names packages by hash or in a database; a publish's own deletions; and a landing so late that the version which its index was staged on has expired. A revision that changes a list keeps its path and that version's node among its conditions, and [the packages that were staged before it](bugs/staged-index-outlives-its-staged-package.md). The scripts `named_staged*` test that.
