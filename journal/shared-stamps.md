# Versions that share a stamp

Each version's stamp was a second past its parent's. At 75 publishes a second, an hour's work would have dated files three days ahead.

| Option | Verdict |
|---|---|
| One version a second, or one for a whole group | A publish would lose its own number, and with it its revert and its line in the record. |
| A stamp for each entry: the clock, or its last plus one | Only a hot path would run ahead. But a deleted path leaves no entry to remember its time, and a takedown's cut-off needs one order. |
| Wait for the next second | Builders that loop on one index would get a publish a second. |
| **Share the parent's stamp where no reader can tell** | Stamps never fall, and no format changes. |

Only the last was built.

## When a stamp can't be shared

A reader's time for a path is the latest stamp of the file and of the symlinks on the way. It must rise whenever the content changes. So with S the head's stamp,
a version may keep S unless it changes or removes a path whose time is already S. An addition is always safe: had the path given anything under S, removing that would have ended S.

| The time is S because | Found by |
|---|---|
| The replaced entry has it | Its stamp. A folder's covers all beneath it. |
| A replaced symlink or folder led to such an entry | Resolving what lay beneath it, for up to 2,048 paths |
| A symlink with stamp S leads to the replaced entry, or to the same file as it | The leader remembers up to 512 of those. A new leader doesn't, and takes the next second. |

A new symlink to a folder takes a second of its own. A first design walked the folder, but an old symlink to `current/../shared` also gets the new time, and nothing lists those.

## What else leaned on stamps

| Use | Change |
|---|---|
| A folder with its base's stamp was unchanged | Its hash is compared too. Otherwise a sync would delete a file that arrived in the same second. |
| A takedown erases entries up to its stamp for good | No stamp is shared with an order. |
| An order lists the versions in which each stamp of the file first appears, to find patches | By stamp and path. |
| A second judgement skipped indexes that were no newer than the first | Deleted: it no longer holds anyone up. |
| The lab's judge wanted each root's stamp above the last | None may fall, and no path may change twice under one. |

`TestNoPathGivesTwoContentsUnderOneTime` follows every reader's path through 30,000 random publishes on a clock that stands still.

## What remains

One path that changes twice a second still moves every later file's time ahead. A folder's own time, which only a mount or a checkout shows, may stay the same over two changes in a second.
