# 101. `recover` on a member that was added seconds earlier strands every mirror

State: fixed

**Found by** a model's random fault runs on 0.4.0, once.

**How it showed** No mirror found the recovered origin.

**Cause** By the code: mirrors learn the origin's addresses from the signed list, which names a member only once it votes. Every address that they knew was
dead. That run was not traced.

**Fix** `recover` refuses if no mirror's list has this node's address, and names the addresses that they know. `--without known-address` overrides it.

**Test** `TestRecoveryRefusesAnAddressThatNoMirrorKnows`. Seen to fail with the fix taken out.

**Cost** None.

**For the changelog** `recover` refuses to start the origin at an address that no mirror knows.
