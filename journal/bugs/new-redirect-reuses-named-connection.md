# A mirror's redirect can reach a named mirror on loopback

State: fixed

**Found by** a model's reading of the code, and reproduced in a test with mock servers.

**How it showed** A client had a connection to `localhost:PORT`, for a mirror that its user had named. A second mirror redirected there, and the request was sent, against the rule on addresses.

**Cause** A host's name was judged only when it was dialled, and the clients of all mirrors share their idle connections.

**Fix** A connection that is used again is judged by the same rule, before anything is sent, and closed if it fails. `wire.Guard` needs no such check, since it keeps trusted hosts in a pool of their own.

**Test** `TestAMirrorCannotRedirectToAnothersOpenConnection`, seen to fail without the fix. `TestAConfinedClientReusesTheConnectionsThatItMayDial` guards the rest, a proxy on loopback included.

**Cost** Such a redirect closes the named mirror's idle connections, which are dialled again.

**What failed, and wrong guesses** A pool for each mirror looked simplest, but the transport is already wrapped for metering and takedowns by the time that it is confined.

**For the changelog** Nothing: no release confined redirects.
