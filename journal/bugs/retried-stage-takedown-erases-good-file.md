# A retried takedown erases the mended staged file

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed** The reply was lost, a mended file was staged, and the retry took that down too.

**Cause** The request named revision 0, the newest.

**Fix** `Admin.TakeDown` fixes the revision before it sends the order, and its advice names that.

**Test** Only the case on the real programs. No Go test covers it yet.

**Cost** None.
