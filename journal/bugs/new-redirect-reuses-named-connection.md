# A named mirror's redirect can reach another named mirror on loopback

State: open (judged harmless, and no fix was tried)

**Found by** a model's reading of the code, and reproduced in a test with mock servers.

**How it showed** A client had a connection to `localhost:PORT`, for a mirror that its user had named. A second named mirror redirected there, and the request was sent, against the rule on addresses.

**Cause** A host's name is judged when it is dialled, and the clients of all named mirrors share their idle connections.

**Fix** None. It reaches only a host and port that the same user named as a mirror, with a request of Slipway's own, and the answer is verified. A pool for each mirror would close it.

**Test** `TestKnownANamedMirrorCannotRedirectToAnothersOpenConnection`, an expected failure.

**Cost** None.
