# 94. A page of the record passes 16 MiB

State: fixed (`rotate` has its own entry)

**Found by** a model's independent test of 0.4.0.

**How it showed** After 80 publishes of very long paths, `log --all` failed for good with "unexpected end of JSON input".

**Cause** A page ended only after a whole segment, whatever its size, and the client cut the reply at 16 MiB without a word.

**Fix** A page ends within a segment before it could pass 8 MiB. The high bits of `next` say where, so clients of 0.4.0 follow it. A reply past the limit is a
plain error.

**Test** `TestLongActsComeInPagesThatFitAReply`, seen to fail without the fix, also with pending acts archived between pages. The case record-page-too-large
passes.

**Cost** None.

**For the changelog** `log --all` no longer fails on a record with many very long paths.
