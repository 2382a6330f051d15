# The redirector gave 404 for two URLs that it names

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** `/-/downloads` worked only with a slash, and `/v/` advised `/latest`.

**Cause.** The route had one form, and the message was a mirror's.

**Fix.** Both forms are routed, and the advice names `/-/latest`.

**Test.** `TestTheRedirectorsOwnAdviceWorks`, seen to fail without the fix.

**Cost.** None.
