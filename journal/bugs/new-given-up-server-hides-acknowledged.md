# `recover` drops a version that the state folder has seen, once any server is given up

State: fixed

**Found by** a model, as a lead. A test showed it on the real program.

**How it showed** `recover --without` one dead mirror dropped an acknowledged version that a running mirror had, and said so only afterwards. A large fleet always has a dead mirror.

**Cause** [The question about such a version](new-recover-ignores-newer-state.md) was asked only if every known server had answered. Otherwise the version was taken to be on one that was given up.

**Fix** It is always asked. A server that nobody has named may have the version.

**Test** `TestGivingUpAServerDoesNotGiveUpAnAcknowledgedVersion`, seen to fail without the fix.

**Cost** Where the version really is lost with a node, `recover` needs `--without acknowledged-versions` as well.

**For the changelog** Nothing beyond that of the earlier page.
