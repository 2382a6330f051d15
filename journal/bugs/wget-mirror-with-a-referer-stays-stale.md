# `wget -m --referer` stays stale

State: fixed, and in no release

**Found by** a model that read [the fix for copies](tree-copy-is-mixed-by-a-publish-at-the-redirector.md), which had caused it.

**How it showed.** Repeated within two minutes, such a copy stayed on its first version for up to 30.

**Cause.** Its first listing seemed to follow a link, and so began no copy.

**Fix.** By a model. A visit's first listing begins one even so, and listing that folder again after 3 s of silence ends it. Any listing now forgets the folders beneath it, as [rclone's did](rclone-sync-after-a-look-at-a-subfolder-is-mixed.md).

**Test.** `TestEachCopyThatItsUserGaveARefererHasTheNewestVersion`, seen to fail without the fix, and the case. `TestASlowCopyThatComesToAFolderOfAnEarlierOneKeepsItsVersion` guards the other side.

**Cost.** A copy with no `--no-parent` that climbs, after 3 s of silence, to the folder at which an earlier one began, looks like a new one.

**What was weighed.** Comparing the `Referer`'s host with the request's fails behind a proxy that rewrites `Host`.
