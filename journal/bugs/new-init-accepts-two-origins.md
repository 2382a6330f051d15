# `init` accepts two origin nodes

State: fixed

**Found by** a model, as a lead from its independent test of this round's fixes.

**How it showed** `init` took any number, though the manual says one, three or five. Two nodes stop when either does.

**Cause** Nothing checked the number.

**Fix** `init` exits 2 for any other. `slipway up` and `member add` still make any size.

**Test** The refusals in `cmd/slipway/up_test.go`, seen to fail with the fix taken out.

**Cost** A script that gives another number must add the rest with `member add`.

**For the changelog** `init` refuses any number of origin nodes but one, three or five.
