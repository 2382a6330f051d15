# One named mirror's false 410 makes the newest version "expired"

State: fixed

**Found by** a model's check of a record of clients' requests, with hostile mirrors. 0.4.0 has it too.

**How it showed** With `--mirror A --mirror B`, A answered 410 for a version that the client had just pinned, and B was a moment behind. The command exited 5.

**Cause** Among named mirrors, one that lacked the version raised no doubt about another's 410.

**Fix** It does if the client has that version's root, and by its stamp under half of the retention has passed. The read then goes on, or exits 6.
If every named mirror says 410, or the client has never seen the root, the word of the mirrors that the user chose stands: only the origin could refute it.

**Test** `TestANamedMirrorsExpiryOfAYoungVersionIsDoubtedBesideOneThatIsBehind`, seen to fail without the fix. The tester's script passes.

**Cost** With a clock that is a day slow, such a pair of answers gives exit 6 for a version that has expired.

**For the changelog** One named mirror's 410 no longer ends a read of a recent version while another is only behind.
