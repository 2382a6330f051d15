# Pieces of a taken-down file were given while the counts were in doubt

State: fixed

**Found by** the project's own manual.

**How it showed.** A chunk that was uploaded again after the order could be read by hash while an origin node recounted its store, or had quarantined the pack.

**Cause.** The store withheld only what its counts proved that no tree needs.

**Fix.** A piece that the store remembers as the file's is now withheld unless a tree is seen to need it.

A node that never had the chunk list can't tell the pieces. This page once said that it gives those that are uploaded again. It doesn't: each new object is private until a public tree has it, and the test had asked only one of the server's two questions.

0.7.0 still gave a piece that was public there as part of an expired file, and was not yet freed. It was withheld before and after a recount, but not during one. To withhold every uncounted object would stop all reads by hash during a recount, and a damaged version's repair.
So the old counts now stand until the recount begins, and it first lists what they withhold (`store/keptback.go`). That stays withheld until every tree has been counted. A first draft listed only objects with no count, and so missed the usual case, in which the expired version still counts the piece.

The list was first kept in memory. So a server that had also lost a manifest node with its counts, and so quarantined its packs, gave such a piece if it restarted before the repair, or if a reader's expired version held it.
Now the list is in the catalog before any count is cleared, and leaves it only once the repair is durable. It also tells which of a reader's counts are an expired version's.

What then remained had no counts to make a list from: a mirror that loses its index and a manifest node at once, or a quarantine that began before the order. A store that can't write keeps the list in memory until it can.

**Test.** `TestAPieceThatIsUploadedAgainIsWithheldWhileTheCountsAreInDoubt` and `TestAnUnknownPieceThatWasPublicIsWithheldDuringARecount`, each seen to fail without its fix. So were `TestAnUnknownPieceStaysWithheldWhileTheStoreIsInQuarantine` and `TestAnUnknownPieceThatAReaderHoldsIsWithheldWhileTheStoreIsInQuarantine`. `TestAnUnknownPieceThatIsUploadedStaysPrivateDuringARecount` needed no new fix.

**Cost.** During a recount, a node gives no chunk that a mended file shares with the withdrawn one, until it has counted that file. While an order is in force, a recount reads the index once more. If over 262,144 objects are withheld, it makes no list.

## In 0.8.0

The list was the only defence, so each case with no counts to make it from was a leak. There were more than the two above: a version that expired during the quarantine, and on a mirror any recount, which left an expired file's pieces loose in packs that weren't suspect.

The default is now the other way round. While its counts are in doubt a store is *blind*, and gives a possible piece only if a retained tree is seen to need it. The list only spares it that, and carries a digest of the refs and orders for which it was made. A recount makes every pack suspect, and garbage that a quarantine keeps is still known as expired.

A blind store that has missed a chunk list gives nothing by hash from beneath a lost node, or during a recount, and doesn't say that it has complied. The versions with that node are not offered anyway, and new objects are still relayed.

`TestAnUnknownPieceIsWithheldWhereNoCountsShowWhoNeedsIt` has eight sequences, each on a mirror and an origin node.
