# A read waits 20 s for a frozen mirror, though another is idle

State: fixed

**Found by** a model, on the real programs. Release 0.5.0 has it too.

**How it showed** With two `--mirror`s, of which the first froze during the copy, `get` sometimes took 22 s in place of 5.

**Cause** A late request counted against its source only if that had answered nothing since the request was made. A mirror that froze just after an answer, with no room for a new request, never met that rule.
It still looked the quicker, so the standby wasn't asked until the idle timeout.

**Fix** A source with a late request also counts as stalled once it has sent nothing for 2 s. Of 9 copies of 300 MiB, 3 took 24 to 25 s before, and the rest 6 to 7. Now all of 9 take 7 to 8 s.

**Test** `TestAStandbyTakesOverFromAPeerThatFreezesJustAfterAnAnswer`, which was seen to fail without the fix.
