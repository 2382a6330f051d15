# Two local IPv6 ranges pass as public

State: fixed

**Found by** a model's independent test of the readers, as a lead.

**How it showed** `fec0::/10` and `64:ff9b:1::/48` passed the rule on mirrors' addresses.

**Cause** Go's `IsPrivate` knows only `fc00::/7`.

**Fix** Both count as private.

**Test** The table of scopes in `internal/protocol/wire/guard_test.go`. Seen to fail without the fix.

**Cost** None.
