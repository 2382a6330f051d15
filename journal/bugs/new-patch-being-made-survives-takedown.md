# A patch that the origin was still making outlasted a takedown

State: fixed

**Found by** a model, while checking the fix for [a broken-off upload](new-broken-off-patch-survives-takedown.md).

**How it showed** A large file was taken down just after its publish. Most of a patch with its new bytes was in a pack 25 s after the origin had complied.

**Cause** The maker went on writing after the order, until the file's chunks had gone. What it left had no folder node, and any open lease kept it.

**Fix** Whatever writes files' bytes registers with the board: the maker, a mirror's patches, its sync and its seed. An erasure cancels and awaits those that began before the
order, and later ones skip the file. The maker shreds what it wrote and didn't keep.

**Test** `TestNoPatchIsWrittenAfterTheOrderIsCarriedOut`, `TestNoPatchIsBegunForAFileThatIsYetToBeErased`, `TestAPatchThatAnOrderCoversIsNotKept`,
`TestAPatchThatAnOrderOvertookIsShredded` and `TestAMirrorStoresNoPatchThatItAskedForBeforeAnOrder`, each seen to fail without its part of the fix. The sync and the seed
have no test of their own. The first test used to erase from within the job, which would now wait for itself; it erases beside the job, and also checks that the report waits.

**Cost** A version whose patch is under way at an order or a lift gets none. A seed's adoption starts again, and skips what it has.

**What failed, and wrong guesses** The first fix only shredded afterwards, so the report came seconds early, and it missed the same race on mirrors.

**For the changelog** A takedown just after a publish could leave part of a patch with the file's bytes on an origin node's disk.
