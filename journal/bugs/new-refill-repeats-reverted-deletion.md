# A refill repeats the reverted deletion of the copy's own file

State: fixed

**Found by** a model's independent test of the fixes. 0.4.0 has it, and the first fix of refills didn't.

**How it showed** B published a file. A deleted it and checked out, B was refilled from A, and the deletion was reverted. B's `checkout` exited 0, and
its next publish deleted the file again.

**Cause** The rule on refills didn't count a path that B had published since its last checkout, since A might never have had it.

**Fix** A copy's label notes the version of its last publish. Another copy that has checked out that version or a later one has had its files.

**Test** `TestARefillDoesNotRepeatTheRevertedDeletionOfItsOwnFile`, seen to fail without the fix. The tester's case passes.

**Cost** A field in the label, which 0.4.0 ignores, and one more synced write for each publish of a working copy. A copy whose last publish 0.4.0 made has no such note, so until its next command it falls under [what remains of refills](new-slot-checked-out-before-flip.md).

**For the changelog** Nothing beyond the earlier pages on refills.

**Since 0.6.0** [A token](../copy-tokens.md) has replaced the search for refills, and this fix went with it. The test remains.
