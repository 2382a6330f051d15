# A copy of two folders by wget is mixed

State: open; a fix was built and undone

**Found by** a model that published in the middle of each form of wget's command. 0.8.0 has it.

**How it showed.** `wget -m URL/pool/ URL/dists/` exited 0 with the old pool and the new `Packages`.

**Cause.** The second listing has no `Referer`, and counted as a download, which is always the newest whatever has been copied.

**The attempt.** A model made a listing [fit the folders that the visit has copied](../experiments/visit-rules/listing-fits-copied-folders.patch), and the case passed. But in a comparer of 361 pairs of wget's commands, six pairs were then mixed that 0.8.0 keeps whole, with no publish under way.
After a copy of `pool/` and a publish, `wget -m dists/ pool/` got the old `dists/`. Its listing of `pool/` then began a new copy. So it was undone.

**Why that is hard.** "A B" and then "A B" is request for request "A", "B A" and "B". Only a pause could tell, and a large package makes one too. Name the folders' parent, or copy from `/v/N/`.

**Test.** `TestKnownACopyOfTwoFoldersThatAPublishOvertakesHasOneVersion` is expected to fail. `TestACopyOfTwoFoldersThatFollowsOneOfItsSecondHasOneVersion` fails with the attempt.
