# Cleaning up on a full disk

Freeing space takes a write: the expiry must be recorded first. 0.3.0 kept a reserve file for that, made with `fallocate`, and deleted it when a write failed. That left two ways to stay full for good:

- On ext3 `fallocate` fails, and the failure was ignored. Of ten mirrors that each filled a 120 MB file system, eight were still stuck after four retentions.
- Deleting the reserve gives its blocks to whoever asks first. If another program had filled the disk, it was still asking.

| Option | Trouble |
|---|---|
| Write the reserve with real bytes | Mends the first only. Done, with random bytes, since a compressing file system stores zeros in nothing. |
| Spend the reserve a little at a time | A mirror saves its ledger at each tick, so a steady writer gets all of it in the end. |
| Record an expiry by renaming a file | Needs no blocks, but the origin's expiries go through its log, and a checkpoint still needs the catalog. |
| **Never give the blocks back** | Twice the catalog's and the log's size on disk. |

The catalog and the origin's log are now padded with zeros, and each has a spare of the same size. A rewrite overwrites the spare, and the two change places. The old file is kept
through a hard link, and takes the spare's name only after the directory is synced: `RENAME_EXCHANGE` would be one call, but only on Linux and not on every file system.

The ten mirrors on ext3 now all catch up, within 17 s under a retention of 20. A test keeps a store's disk full to the last byte, with no reserve, through 200 saves and four restarts, and a version still expires and is freed.

An origin node and a mirror were also run on 320 MB file systems, each beside a program that took every free byte. Their reserves were deleted, and they were killed and restarted.

| Packs after three of four 20 MB versions were due | ext3 | ext4 | XFS | Btrfs |
|---|---|---|---|---|
| On each of the two | 20 MB | 20 MB | 20 MB | **77 MB**: stuck until that program gave room back |

Four mirrors that filled Btrfs volumes by themselves all caught up.

**What it costs.** The catalog's files stay at their largest size: about 5 MB in all for 576 versions. The reserve is really written, 5 MiB at first and up to 160 MiB in steps of a quarter.

**What it doesn't do.** Rewriting a partly live pack needs new blocks, so a program that takes every freed byte can still stop that. It can also
take the room for the index's checkpoint, and a restart then reads every pack. On file systems that copy on write, overwriting needs blocks too.

## Status during a collection

`slipway-lab slow disk` reads `oldest` from `/status`, and then measures the disk. On seed 1 an 84 MB file expires, and its space is back 40 to 85 ms later. A sample in between was over the limit.
Nothing can free the bytes before the expiry, so the scenario demanded a collection that takes no time, and passed when no sample met one.

The first remedy had `/status` wait up to a second for the collection. That freed no byte sooner, slowed `/status` and `/metrics`, and would have hidden the very fault
that the scenario [once found](collector.md): collections up to a second late. It is gone.

The second had the scenario measure every 25 ms and allow 250 ms over the limit. That is stricter on time: sampling once a second caught an excess of 250 ms one time in four.
But it is looser on size: any peak passed if it was brief, and so did any number of them.

Now the store counts an expired version until the collection that follows has ended, and `/status` says how many it is `freeing`. The version answers 410 from the durable mark on.
**No byte is freed any sooner.** The figures in `/status` just agree with the disk. By itself that would hide a late collection, so the scenario makes both checks on the same samples:
none is over 1.3 for the versions counted, and without those being freed the disk is over for 250 ms at most. On seed 1, in 3,000 samples of each server, the first is at worst 1.14;
the second is 1.40, for up to 53 ms.
