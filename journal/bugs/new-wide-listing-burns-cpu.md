# Counting a listing's length lets one host keep every core busy

State: fixed

**Found by** a model's independent test of the fixes for 0.4.0.

**How it showed** 460 unread requests for a folder of 300,000 names cost a mirror 66 s of CPU, and another host's listing timed out.

**Cause** The fix for bug 33 made each plain listing twice. Sending is paced by the client, and counting wasn't paced at all.

**Fix** Counting a folder of over 4,096 entries takes one of two places, of which a host gets one.

**Test** `TestOnlyAWideListingWaitsItsTurnToBeCounted`. Seen to fail without the fix.

**Cost** A host that asks for many wide listings at once gets 503 for some.

**For the changelog** None: 0.4.0 didn't have it.
