`node-neighbourhood.patch` applies to 00c83ad. It reads 128 KiB around each node: see [an update's reads](../../update-reads.md#what-failed).

`page-cache.patch` applies to f48f0de, and measures [how much of the index stays cached](../../disk-layout.md#keeping-the-index-cached).
Run the second command on a machine with 512 MB, with `WARM=0` and `WARM=1`.

    STORE=DIR go test ./internal/store -run PageCacheFill
    STORE=DIR WARM=1 go test ./internal/store -v -run PageCacheServe
