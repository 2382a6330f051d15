# 72. A mirror can redirect origin nodes to their own loopback

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A listed mirror answered `/keys/N` with a redirect, and the origin sent that request to a local service every 10 s.

**Cause** Only the checks from outside had the rule on addresses. The fence, publishers and `recover` asked mirrors with plain clients.

**Fix** All of them use `wire.Guard`, which has that rule and bounds the headers. `wire.Client` already bounds each body. An address that the operator names is
exempt, but not its redirects.

**Test** `TestAMirrorCannotRedirectTheQuestionOfARecovery`, seen to fail with the guard taken out, and the tests of the rule, which moved to `wire`. The case
mirror-redirects-origin-to-loopback passes.

**Cost** A publisher asks mirrors about a recovery directly, not through its proxy, and so does `recover` for those that `--mirror` doesn't name.

**For the changelog** A mirror can no longer have origin nodes, publishers or `recover` send requests to their own loopback or private network.
