# A mirror can redirect clients and other mirrors to their own loopback

State: fixed

**Found by** a model, checking the fix for [bug 72](072-mirror-redirects-origin.md) against every HTTP client in the code. 0.4.0 has it.

**How it showed** A client or mirror followed a redirect to any host, so long as the path kept its end. It also connected to whatever a listed name resolved to. So a
mirror could have them send a `GET` or `POST` to a service on their own machine or network.

**Cause** Only origin nodes, publishers and `recover` had the rule on addresses. Their client uses no proxy, which readers and mirrors need.

**Fix** `wire.Confine` puts the same rule on the client that readers and mirrors already have. It judges a literal address before connecting, and a name by the address
that it has connected to, before anything is sent. The origin's nodes and mirrors that the user names are exempt, but not those mirrors' redirects. If the origin's
names don't resolve, private addresses are allowed, or a private fleet would stop serving when its origin's names went.

A proxy resolves names itself, so only it can judge them. Nor can Slipway see the connections of a Go caller's own `HTTPClient`.

**Test** `TestAConfinedClientSendsNothingToANarrowerAddress`, `TestAConfinedClientKeepsItsProxy`, `TestAReaderAsksALoopbackMirrorOfAPublicOriginOnlyIfItIsNamed` and
`TestAMirrorOfAPublicOriginSendsNothingToALoopbackRelay`, all seen to fail with the rule taken out. As real processes, with a listed mirror that redirects to `localhost`,
0.4.0's `cat` sent five requests there, and now it sends none and reads from the origin.

**Cost** Under a public origin, a mirror whose name resolves to a private address on the reader's own network is passed over there, unless it is named with `--mirror`.

**For the changelog** A mirror can no longer have clients or other mirrors send requests to their own loopback or private network. If your site's DNS gives
a public mirror a private address, name that mirror with `--mirror`.
