Cuts each change into stripes that travel down separate trees; see [the comparison](../../fleet-rival.md). It applies to commit
9bcd56b, which is also the tree that it was measured against.

    go build -o tree ./cmd/slipway
    git apply stripes.patch
    go build -o stripes ./cmd/slipway && go build ./cmd/slipway-lab
    sudo ./slipway-lab fleet --binary ./stripes --mirrors 60 --count 6 --warm-up 1 --settle 25s

`stripeCount` in `internal/fleet/stripes.go` is 8. With `NO_GIGABIT=1` in its environment, the patched lab makes the 1 Gbit/s mirrors
100 Mbit/s ones; give it `--settle 75s`, since every link is then measured against the origin.
