# A revocation that exited 0 is undone by a recovery

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** Two keys were revoked while the only mirror was down. After the origin's disk was lost, both came back.

**Cause.** `revoke` only warned when no copy was outside the origin.

**Fix.** It exits 6 if mirrors are listed and none has the revocation. The key has ended all the same, and a rerun is safe. With no mirror listed it still only warns, since nothing that the origin does is then copied but by a backup.

**Test.** The drill of `revoke` in `e2e/drill_test.go`.

**Cost.** An admin whose machine can reach no mirror always gets exit 6.

**A second reading,** by a model that wrote none of this: it holds that a revocation which no log, backup, mirror or admin's note has can't be known. Resuming every key by name, mirrors' too, would only put the question to the admin's memory, and would refuse the manual's `grant resume --all`.
