# Export trusts damaged state

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed** One flipped bit in `.slipway/state` goes unnoticed: the export exits 0 while ignoring every later takedown, or prints version 3 while serving version 1.

**Cause** internal/read/export/state.go, load: the state is JSON with no checksum, unlike the log. comply skips orders below the saved serial, and plan skips a version with the saved number.

**Fix** By a model. The state has a checksum, in format 2, which 0.6.0 can't open.

**Test** `TestAFlippedBitInTheStateIsNoticed`, which fails on 0.6.0.
