# A dry run hides the cost of tagged content

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** `revert --to TAG --dry-run` gave 0 bytes, and each mirror then fetched 20 MB.

**Cause.** The origin said that mirrors have whatever is public, and a revert or copy didn't ask.

**Fix.** It leaves out the files that the head lacks and a version has which only a tag keeps. Reverts and copies ask too.

**Test.** `TestADryRunCountsWhatOnlyATagKeeps`.

**Cost.** The first dry run on each head diffs it with each such version. The estimate is too high if a retained version has the same file.
