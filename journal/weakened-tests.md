# The tests that were weaker than they had been

[The audit](audit.md) left five. This is what became of each.

| Test | Now |
|---|---|
| `TestReadersBehindAProxyMakeWayBriefly` | Its limit is 2,050 again, and it measures 2,000. Relaying that really fills the link is still made way for throughout, since that is the promise. |
| `TestDownloadCopiesExactly` allowed 250 requests, not 40 | Replaced. The mesh sends a large file's chunks over separate connections, so it makes 40 to 51. Small objects may now take 30 requests (they take 15), and large ones one for each 256 KiB. |
| `TestManyReadersOfACachedFile` timed a read, where it had counted one request | Replaced. The read must still take one round trip, and must also ask for just the three changed chunks, once each. |
| `slow disk` | Replaced. Its first form can't be met, since a version must expire before its bytes are freed, and a sample may fall between. An expired version now counts for at most 250 ms, whatever the server says, and samples over the first form's limit may add up to 250 ms in the whole run, not each time. Seed 1 met both, at 1.14 and 54 ms. That run still failed, as the busy machine published too slowly to retain 576 versions. |
| The simulated copy at 0.5 Mbit/s | **Not mended.** The first limit is back as a test that is [expected to fail](bugs/112-slow-scenarios-miss-their-targets.md). |

The fault runner now reads through two mounts and lifts takedowns, and every drill deletes files. On 0.4.0 its first seed showed the mount's empty files, and on newer code it found
[a wrong error](bugs/new-outage-blamed-on-lifted-order.md). The drill `backup-expired` has versions expire before and after `recover`.

`slow abandoned` left a pipe open to keep an upload unfinished. A piped tar is now read to its end before anything is sent, so the scenario kills the publisher
early in an upload of a gigabyte. Its limits are unchanged.
