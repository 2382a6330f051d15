# 113. Anyone can ask as a mirror, and readers behind a proxy can slow publishing

State: fixed for the asker's word; a proxy still needs `upload_limit`

**Found by** a model, in [readers-last](../readers-last.md). It was traced again by reading the code, with no new run.

**Cause** `relay` in a query is the asker's own word, since mirrors may have no key. Such requests go ahead of readers', but readers keep an eighth of a full link, as promised,
and on an origin node replication goes ahead of both. Publishes of 1.4 s were measured at 2.0 to 2.7 s beside such a crowd. Likewise anyone can say `relay=alone`, and so escape
[the ration](081-starved-fleet-floods-origin.md): that gives nothing which a client can't have. Whoever fetches each new object several times can use the ration up, which costs a mirror
of this release a second or two, and one of 0.4.0 up to minutes.

Behind a proxy a server can't see the link's queue, since the proxy owns the sockets. The promise there has always needed `upload_limit`. Without it a lasting crowd is slowed
only once a version is being passed on, so a publish can wait behind what the proxy has buffered. Nothing is lost or answered wrongly.

**Fix** A mirror signs a daily pass with its key, which a server checks against the grants in its checkpoint. Only such a request goes ahead of readers, and other claims share the readers' part.
A token from a check-in had been weighed before, and not built, since mirrors with no key would fetch behind readers. The first form of the pass [did just that](keyless-mirror-waits-behind-every-small-read-on-a-full-link.md).
Two related faults are fixed: [slow readers of `/fleet`](067-slow-readers-eat-memory.md), and mirrors that froze all plans for good by saying `overloaded`. Plans may now change for two rounds
after each ten minutes, which a fleet that is overloaded for that long pays for in moves. `TestMirrorsThatAlwaysSayOverloadedCannotKeepPlansForGood` failed before.

**Test** `TestReadersBehindAProxyMakeWayBriefly`, which has its first limit again: readers are slowed in vain for at most 2,050 ticks of 10,000. `TestOnlyAMirrorGoesAheadOfReaders` shows the pass.

**Cost** 150 bytes a request. On a link that readers fill, mirrors with no key or on 0.8.0 get half of it, where they had seven eighths.
