Frees by marking instead of counting; see [the comparison](../../collector.md). It applies to commit 16bf8f1, and is complete enough for the benchmark only.

    git apply collector.patch
    go test ./internal/store -run - -bench MarkAndSweep -benchtime 1x -cpu 2 -files 2000000 -file-bytes 100
