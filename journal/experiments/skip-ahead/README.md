The skip-ahead policies that lost, as rivals in the simulation of `internal/retention`; see [the comparison](../../skip-ahead.md).
From the top of the repository, it takes about ten minutes of one core:

    git apply journal/experiments/skip-ahead/policies.patch
    go test ./internal/retention -run Compare -v -timeout 30m
