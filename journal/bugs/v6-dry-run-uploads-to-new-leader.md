# A dry run uploads its files if the leader changes

State: fixed

**Found by** a model that read the change which keeps a small upload for a new leader. No release had it.

**How it showed** The leader was lost between a dry run's ticket and its request. The publisher then sent the new leader the content of its files, which a dry run promises never to do.

**Cause** A dry run's uploader feeds an estimate in place of the origin, but it shared the publisher's resender, which sends to the real one.

**Fix** That uploader has a resender of its own, which nothing reads.

**Test** `TestADryRunSendsANewLeaderNoContent`, seen to fail without the fix.
