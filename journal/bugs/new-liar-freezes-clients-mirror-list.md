# A revoked mirror stays in clients' lists by claiming a later mirror list

State: fixed

**Found by** a model's independent test of the readers. It came with commit aa3e9f1.

**How it showed** A revoked mirror dated its list 2099 in `/head`, and gave the old signed list when asked. 30 of the next 50 lists for stock tools
named it.

**Cause** The client asked only the server with the highest claim, and took any list that verified for the answer.

**Fix** Every server that claims a later list is asked, latest first, and then the origin. One that gives an older list than it claimed has failed.

**Test** `TestAFalseOfferOfALaterListKeepsNoMirrorListed`. Seen to fail without the fix. The tester's case passes.

**Cost** A pin that meets such a liar asks the origin for its list.
