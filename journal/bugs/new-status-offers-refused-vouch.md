# `status` offers a vouch that the node refuses

State: fixed

**Found by** a model that was reading this round's fixes, and shown by a test.

**How it showed** With one node dead, another came back on a backup, and knew that from its mark. The third advised `member vouch` for it, which it refused. Nothing was lost.

**Cause** A node told its peers nothing of its doubt. They could recognise only an empty log.

**Fix** Each envelope says whether its sender would refuse a vouch.

**Test** `TestNoNodeOffersAVouchForAPeerThatWouldRefuseIt`, seen to fail without the fix.

**Cost** One byte in an envelope, which 0.4.0 ignores. A peer on 0.4.0 doesn't send it, and can still be offered in vain.

**For the changelog** `status` no longer advises a vouch for a node that knows its disk to be old.
