# 78. A mirror that filled its disk stays stuck

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** After a chain of patches, a reverted mistake or a stale seed had filled it, a mirror stayed behind though the newest version would fit.

**Cause** It left its target only for a smaller tree, and renewed its lease only when the target changed. The store searched a pack only once all its loose
objects were idle. A seed's file was stored whole if the version's was over 1 GiB.

**Fix** A full mirror always takes the newest version, and renews its lease whenever the target, the store or the retained versions have changed. A full store
judges each object. Adoption lists the wanted chunks of any file, at eight bytes each.

**Test** `TestAFullMirrorTakesARevertThatIsNoSmaller`, `TestOnceFreesWhatAnEarlierRunFetchedInVain`, `TestAFullStoreFreesIdleObjectsBesideThoseInUse` and
`TestAdoptKeepsNothingOfAStaleCopyOfAHugeFile`, seen to fail without the fix. All five cases pass.

**Cost** A full mirror walks each new version, and searches the packs that hold unfinished work. Always taking the newest version was
[a mistake](new-full-mirror-chases-newest.md), and has been replaced. A long chain of patches can still fill a tight disk for about 45 s.

**What failed, and wrong guesses** A test of the shared packs through a whole mirror passed without the store's fix, so the store has its own.

**For the changelog** A mirror that had filled its disk could stay behind for days after the cause was gone. It now frees the space by itself, also what 0.4.0
left.
