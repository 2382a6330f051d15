# 99. Three departures from HTTP

State: fixed (the other cases of 99 have their own entries)

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** A request line of 40 kB got 431, an empty line before a request 400, and `Accept-Encoding: *, identity;q=0` the plain file.

**Cause** `net/http` refuses the first two before any handler. The choice of a coding ignored `*` and `identity`.

**Fix** A long request line gets 414, empty lines before a request are skipped, and `*` counts where `identity` is refused.

**Test** `TestRequestLinesAreJudgedAsTheRFCSays` and `TestAWildcardChoosesACodingWhereIdentityIsRefused`, seen to fail without the fix. The case
http-departures passes.

**Cost** None.

**For the changelog** Servers now follow RFC 9110 and 9112 for a very long request line, an empty line before a request, and `identity;q=0`.
