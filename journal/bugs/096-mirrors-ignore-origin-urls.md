# 96. Mirrors ignore `origin_urls`, and look up a host named `https`

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A mirror fetched over plain HTTP though `origin_urls` named a TLS proxy, and its first check-in took up to 50 s.

**Cause** One list served for reading and for check-ins, with the signed list's plain addresses first.

**Fix** With `origin_urls` a mirror reads only from those, as a client does. Check-ins go to the signed list's nodes and to `origins`.

**Test** `TestAMirrorUsesOnlyTheOriginsPublicURLs`, seen to fail without the fix. Both cases pass.

**Cost** Such a mirror no longer falls back on the plain port, and needs a new `repo.toml` when `origin_urls` changes.

**For the changelog** Mirrors now obey `origin_urls`. Check that those addresses work before upgrading mirrors.
