# 37. What passed `--check` is not what is published

State: fixed

**Found by** a model's independent test of 0.4.0, and in the project's own manual.

**How it showed** The check ran in the next snapshot behind a link, saw files that `--paths-from` left out, or passed in a copy whose package someone else had
deleted.

**Cause** It ran in the tree's name as typed, and only the listed or written paths were compared.

**Fix** It runs in the directory that was read. A change that the list leaves out fails the publish. Any other difference between a working copy and the head is a
conflict, and the request's `expect` has the origin refuse one that comes later.

**Test** `TestACheckRunsInTheDirectoryThatWasRead` and `TestOnlyWhatPassedACheckIsPublished`. Both were seen to fail without the fix. The cases
check-runs-in-another-snapshot, check-sees-unlisted-paths and two-publishers-break-set pass.

**Cost** With `--check`, a list saves no scan, and publishers that share a prefix must check out first. It needs an upgraded origin. The command can still see
excluded files.

**For the changelog** With `--check`, a working copy that is behind the head now exits 3: run `checkout` first, or exclude other people's folders.
