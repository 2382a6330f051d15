# Behind nginx, `Last-Modified` can be after `Date`

State: fixed, for the usual block

**Found by** a model, with [the outside recorder](../promises.md#060) behind nginx, seed 920001.

**How it showed** 42 responses failed the check of their headers, all during quick publishing.

**Cause** A server [raises `Date`](../http-rules.md) to a stamp that is ahead of the clock, and nginx wrote its own.

**Fix** The manual's block has `proxy_pass_header Date`.

**Test** `TestLastModifiedIsNotAfterDateThroughNginx`, seen to fail without the fix. That seed then passed.

**What remains** The packaged nginx cache has no such line, and was not tried.
