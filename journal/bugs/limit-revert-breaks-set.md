# A revert restored an index whose package was gone

State: fixed, but for unknown formats that give no paths

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed.** A later version had deleted the package, and `revert N` exited 0.

**Cause.** The revert undid N's changes and read no index. This page long argued that no fix was possible, since a changelog may name a deleted file too. That only shows that a refusal needs a way on.

**Fix.** The origin [searches what a revert restores](../named-files.md) for the files that have gone since.

**Test.** `TestARevertRestoresNoIndexWithoutItsPackage`, and the script `named_files`.

**Cost.** A restored file that merely mentions a deleted path needs `--allow-missing`.

`TestKnownARevertRestoresNoIndexOfAnUnknownFormatWithoutItsPackage` shows what remains.
