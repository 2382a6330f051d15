# A redirector that can't reach itself needs every peer

State: fixed

**Found by** a model that reviewed the design of the redirectors' agreement.

**How it showed.** Behind a NAT, with one of three down, the other two gave 503.

**Cause.** Its own URL counted as a fourth member until it had answered.

**Fix.** By a model. Each signed answer says at which URL the peer found the sender.

**Test.** `TestTwoOfThreeGoOnThoughNoneCanReachItself`, seen to fail without the fix.

**Cost.** None. The peers' lists must spell that URL the same way, as one shared file does.
