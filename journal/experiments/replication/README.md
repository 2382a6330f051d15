# Replication without one or both of its prefetches

[replication.md](../../replication.md) has the results. Both patches apply to commit 70f35eb.

- `no-forwarding.patch` sends no batches during the upload.
- `no-prefetch.patch` proposes a tree without first sending it to the followers.
- With both, followers fetch only when the entry arrives.

`../publish-path/run.sh BINARY SCRATCH_DIR` times one build with equal links, and `backlog.sh` with a publisher whose link is faster than the nodes'.
