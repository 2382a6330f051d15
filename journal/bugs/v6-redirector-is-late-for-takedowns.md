# The redirector goes on linking to a taken-down file

State: fixed

**Found by** its author, and measured by a model's independent test.

**How it showed** With the mirrors frozen, the redirector sent readers to them for 2.2, 6.3 and 6.7 s after the origin had begun to give 451.

**Cause** It watched one mirror, which may lack the order. It asked the origin only in the survey, every 5 s, and took no notice until that had ended.

**Fix** It keeps a long poll on each origin node, and each answer is checked against the newest orders. The same test gave 15, 16 and 16 ms. Requests for other files then wait for the next survey: 3 s with those frozen mirrors.

**Options** Asking the origin at each request would close the gap, but can't give 20,000 answers a second or work with the origin down.

**Test** `TestATakedownCountsAsSoonAsTheOriginHasIt`, seen to fail without the fix.

**Second fix** One that couldn't reach the origin still heard up to 7 s late. It now polls every listed mirror too, which costs each a connection and a request every 25 s, beside the survey's five. A sample of mirrors would be cheaper, but all of it may be cut off or behind. No poll holds a lock while it fetches, so a mirror that announces an order and withholds it delays no other. `TestWithNoOriginATakedownCountsAsSoonAsAnyMirrorHasIt` was seen to fail without it.
