The skip-ahead policies that lost, as rivals in the simulation of `internal/retention`; see [the comparison](../../skip-ahead.md).
`policies.patch` applies to commit 98f408a. From the top of the repository, it takes about ten minutes of one core:

    git apply journal/experiments/skip-ahead/policies.patch
    go test ./internal/retention -run Compare -v -timeout 30m

`order.patch` applies to commit c10547d. It compares orders of fetching in the lab's `first-copy` and `outlast`, on paper, in about a minute:

    git apply journal/experiments/skip-ahead/order.patch
    go run ./cmd/slipway-lab/order
