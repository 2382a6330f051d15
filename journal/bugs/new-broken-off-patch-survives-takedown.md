# A patch whose upload broke off outlasted a takedown

State: fixed (pieces that nothing ties to the order stay until their upload's lease ends, and since 0.6.0 [the report says `pending`](../refs.md#complied) until then)

**Found by** a model's independent test of the fix for [bug 100](100-complied-with-bytes-in-a-pack.md). 0.4.0 has it too.

**How it showed** A publisher on a slow link was killed while it sent a patch. The file was then published and taken down. The origin reported that it had
complied, and had pieces of the file in a pack 100 s later.

**Cause** An order finds a loose patch by its folder node, which was sent last.

**Fix** The publisher sends each node before what it lists, and the origin stores them in that order. So the folder leads to whatever has arrived.

A 0.4.0 publisher's chunks can't be told from those of any other upload, and are erased when their lease ends. Meanwhile [no reader is given them](062-taken-down-bytes-by-hash.md).

**Test** `TestAPatchIsSentFromTheTopDown`, seen to fail without the fix, and `TestAPatchThatBrokeOffIsErased`. On the real programs, a killed run's patch was left before the
fix and not after it. The tester's own script still fails, for the reason below.
`TestAPatchThatBrokeOffBeforeItsFolderIsPendingUntilItIsErased` and `TestTheReportIsPendingUntilAnAbandonedUploadIsErased` cover the rest.

**Cost** None.

**What failed, and wrong guesses** The killed run in that script has no earlier copy to make a patch from, so it sends plain chunks. What stays is the one chunk
in which that edition differs from the file that was taken down. Like a 0.4.0 publisher's patch, nothing ties it to the order.

Having each order shred every loose object on the origin nodes was built, and run on the real programs. A takedown of an unrelated file then made a 0.4.0 publisher's piped tar of 120 MB exit 6, where it lands without the change.
It would also restart every import, so it was taken out. Holding the report back until those leases end was tried for [a lost index](new-lost-index-cuts-erasure-short.md), and breaks the rule that an erasure waits for no lease.
Neither would reach pieces that are sent after the order.

**For the changelog** A takedown erases a patch whose upload broke off. Upgrade the publishers too: what one that runs 0.4.0 left stays until its lease ends.
