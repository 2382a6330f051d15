# A relay's zstd encoding reaches stock clients

State: fixed

**Found by** a model's independent test of 0.4.0, while the known bugs were being fixed.

**How it showed** After one relay had put an odd empty frame before each object, an honest mirror gave `curl --compressed` a body that libzstd
refused. `verify` passed.

**Cause** A hash shows only what our decoder makes of a record. The stored encoding, a peer's, was sent as it was.

**Fix** A server compresses the verified bytes itself, and caches the frame.

**Test** `TestAPeersEncodingNeverReachesAStockClient`. Seen to fail without the fix. The tester's script passes.

**Cost** Text sent under zstd is compressed once each time that it enters the cache. A tester measured 6.7 s of CPU for 300 MB, where
0.4.0 took 1.0.

**What failed, and wrong guesses** Checking the frame's form on arrival would stop this one, but not a difference between decoders inside a frame.

**For the changelog** A bad relay could make an honest mirror send stock clients a body that they couldn't decode.
