# A one-node origin on a backup forgets a takedown

State: fixed

**Found by** a model's independent test of this round's fixes. 0.4.0 has it too.

**How it showed** After a reboot, a one-node origin was started without `recover` on a backup that lacked only a takedown. It gave the file for good, with no problem in `status`, though its mirror had the order.
Its next order took the same serial, so the mirror ignored it.

**Cause** A starting node asked mirrors for orders only if no majority answered, and a sole voter is its own majority.

**Fix** A sole voter asks at every start. If a mirror has a later, well-signed order that it lacks, it answers 503, and `status` says to run `recover`, which takes over the mirrors' orders. It can't tell a lost order from
one that was made with a stolen online key, so `rotate` ends the wait too.

This is a last guard behind `recover`. It went by serials at first, which was [a bug](new-next-takedown-hides-missed-order.md), and [asked only once](new-empty-peer-hides-takedown.md).

**Test** `TestASoleVoterOnABackupHeedsOrdersThatAMirrorHas` and `TestARotationFreesASoleVoterFromAMirrorsOrder`, seen to fail without the fix. `TestASoleVoterIsNotHeldUpByAnOrderThatItHasLifted` guards the other side.
The tester's script passes.

**Cost** A one-node origin answers readers up to 3 s later after a start if a mirror is silent, as it already did publishers. Whoever has stolen its online key and runs a listed mirror can keep it from giving files from its next start until `rotate`.

**For the changelog** A one-node origin that is started on a backup from before a takedown no longer gives the file if a mirror knows of the order. It answers 503 until `slipway recover` is run.
