# Pieces of a taken-down file were given while the counts were in doubt

State: partly fixed

**Found by** the project's own manual.

**How it showed.** A chunk that was uploaded again after the order could be read by hash while an origin node recounted its store, or had quarantined the pack.

**Cause.** The store withheld only what its counts proved that no tree needs.

**Fix.** A piece that the store remembers as the file's is now withheld unless a tree is seen to need it.

A node that never had the chunk list can't tell the pieces. This page once said that it gives those that are uploaded again. It doesn't: each new object is private until a public tree has it, and the test had asked only one of the server's two questions.

What remains is a piece that was public there as part of an expired file, and is not yet freed. It is withheld before and after a recount, but not during one. To withhold every uncounted object there would stop all reads by hash during a recount, and a damaged version's repair, so that was not done.

**Test.** `TestAPieceThatIsUploadedAgainIsWithheldWhileTheCountsAreInDoubt`, seen to fail without the fix. `TestAnUnknownPieceThatIsUploadedStaysPrivateDuringARecount` passes with no new fix. `TestKnownAnUnknownPieceThatWasPublicIsWithheldDuringARecount` shows what remains.

**Cost.** During a recount, a node gives no chunk that a mended file shares with the withdrawn one, until it has counted that file.
