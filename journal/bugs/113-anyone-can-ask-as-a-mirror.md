# 113. Anyone can ask as a mirror, and readers behind a proxy can slow publishing

State: partly fixed (a false claim still goes ahead of readers, since a mirror with no key must; a proxy still needs `upload_limit`)

**Found by** a model, in [readers-last](../readers-last.md). It was traced again by reading the code, with no new run.

**Cause** `relay` in a query is the asker's own word, since mirrors may have no key. Such requests go ahead of readers', but readers keep an eighth of a full link, as promised,
and on an origin node replication goes ahead of both. Publishes of 1.4 s were measured at 2.0 to 2.7 s beside such a crowd. Likewise anyone can say `relay=alone`, and so escape
[the ration](081-starved-fleet-floods-origin.md): that gives nothing which a client can't have. Whoever fetches each new object several times can use the ration up, which costs a mirror
of this release a second or two, and one of 0.4.0 up to minutes.

Behind a proxy a server can't see the link's queue, since the proxy owns the sockets. The promise there has always needed `upload_limit`. Without it a lasting crowd is slowed
only once a version is being passed on, so a publish can wait behind what the proxy has buffered. Nothing is lost or answered wrongly.

**Fix** A mirror signs a daily pass with its key, which a server checks against the grants in its checkpoint. Only such a request takes a reader's connection, and where mirrors are paced all other claims together get the turn of one.
A token from a check-in had been weighed before, and not built, since mirrors with no key would fetch behind readers. The first form of the pass [did just that](keyless-mirror-waits-behind-every-small-read-on-a-full-link.md).
Two related faults are fixed: [slow readers of `/fleet`](067-slow-readers-eat-memory.md), and mirrors that froze all plans for good by saying `overloaded`. Plans may now change for two rounds
after each ten minutes, which a fleet that is overloaded for that long pays for in moves. `TestMirrorsThatAlwaysSayOverloadedCannotKeepPlansForGood` failed before.

**Test** `TestReadersBehindAProxyMakeWayBriefly`, which has its first limit again: readers are slowed in vain for at most 2,050 ticks of 10,000. `TestOnlyAMirrorsPassCounts` shows the pass.

**Cost** 150 bytes a request.

## Taken back in part

At first, claims with no pass shared the readers' part. That gave mirrors with no key or on 0.8.0 half of a full link, where the manual promised seven eighths. It also left readers a sixteenth beside a claim and a mirror.
A mirror with no key sends nothing that anyone else can't, so it and a false claim get the same share, whatever the rule. No promise is broken by the claim, and one was by its cure. So claims go ahead of readers again.

| Under an upload limit, in the simulator | Claims with the readers | Claims in a queue of their own | Claims as one mirror (kept) |
|---|---|---|---|
| A mirror with no pass, beside readers | 0.50 | 0.88 | 0.88 |
| A mirror with one, beside 50 claims and readers | 0.88 | 0.46 | 0.44 |
| Those readers | 0.05 | 0.05 | 0.11 |

**Tests** `TestAMirrorWithNoPassGoesAheadOfReaders` and `TestNoCrowdWithoutPassesTakesMoreThanAMirrorThatHasOne` failed before. `TestKnownAFalseClaimTakesNoMoreThanReadersGet` shows what remains.
