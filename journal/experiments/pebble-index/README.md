Keeps the store's index in Pebble; see [the comparison](../../store-layout.md). It applies to commit 16bf8f1, and is complete enough for the benchmark only.

    git apply index.patch
    PEBBLE_MIB=16 go test ./internal/store -run - -bench Life -benchtime 1x -cpu 2 -files 2000000 -file-bytes 100
