The mesh of releases 0.4.0 and 0.5.0: offers, probes, arcs, a widening share and the choice of peers. It lost to
[holders](../../holders.md). `mesh.patch` puts it back on commit 0b50361, and `larger-requests.patch` is the small change that was tried on it first.

    git checkout 0b50361
    git apply mesh.patch
    go build -o mesh ./cmd/slipway
    git apply larger-requests.patch
    go build -o larger ./cmd/slipway

Release 0.5.0 has the same mesh, with its tests.
