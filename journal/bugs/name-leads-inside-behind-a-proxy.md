# Behind a proxy, a mirror's name could lead a client to a private address

State: fixed, as far as a client can

**Found by** the project's own manual.

**How it showed.** A listed mirror whose name resolved to loopback or a private address was asked all the same, if the client used a proxy or a Go program's own `HTTPClient`.

**Cause.** A name was judged only by the address that Slipway's own dialler connected to.

**Fix.** Otherwise the client now resolves the name itself, and judges that. A name that doesn't resolve passes, since on many networks only the proxy can resolve. No client can learn what address a proxy uses, so a name that gives the proxy another answer remains the proxy's to refuse. Giving the proxy the address instead would break its rules by name, and its cache.

**Test.** `TestANameIsJudgedBehindAProxyAndByAnyClient`, seen to fail without the fix.

**Cost.** One lookup for each mirror every 30 s, which takes half a second where the name server is silent.

**A second reading,** by a model that wrote none of this: it holds. A client can bind the proxy only by giving it an address, which it doesn't have where only the proxy can resolve names.
