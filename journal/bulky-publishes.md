# Bulky publishes queue

Every entry that a version changes bears its stamp, which must not be below the head's. A publish with thousands of new nodes takes long to remake
under another stamp, while small ones move the head's on each second. Release 0.6.0 guessed how far ahead to stamp it, and slept until then.
[Rivals outbid each other without bound](bugs/large-publishes-date-files-centuries-ahead.md).

| Option | Verdict |
|---|---|
| Cap the lead | Rivals still take the same stamp, and all but one remake their nodes: quadratic work. |
| Hand out distinct future stamps | They must then land in that order, so it is a queue with sleeps added. |
| Reserve the whole tree for every bulky publish | Simplest, but each then delays every small one, which `TestALargePublishLandsAmongSmallOnesAndDelaysNone` forbids. |
| **Queue them, with a fixed margin of 2 s** | Chosen. A stamp is never more than a second past the head's or two past the clock. |

Only the last was built. The cost: a publish that needs over 2 s to be remade and sent, amid a steady flow of small ones, is overtaken every time. At
the third time it reserves the whole tree, and small publishes wait for one remake. The lead used to spare them that. By the old estimate of 6 µs
a change, that wait passes 5 s at about 800,000 changes; it was not measured.
