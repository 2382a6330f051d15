# Behind nginx, `Last-Modified` can be after `Date`

State: fixed

**Found by** a model, with [the outside recorder](../promises.md#060) behind nginx, seed 920001.

**How it showed** 42 responses failed the check of their headers, all during quick publishing.

**Cause** A server [raises `Date`](../http-rules.md) to a stamp that is ahead of the clock, and nginx wrote its own.

**Fix** The manual's block has `proxy_pass_header Date`.

**Test** `TestLastModifiedIsNotAfterDateThroughNginx`, seen to fail without the fix. That seed then passed.

**After 0.6.0** The packaged nginx cache had the fault too, and now has the line. A hit has the `Date` of the response that was cached. `TestLastModifiedIsNotAfterDateThroughTheCache` failed without it.
