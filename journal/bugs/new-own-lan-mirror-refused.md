# A site's own mirror is refused for its address

State: fixed

**Found by** a model's independent test of [the rule on addresses](new-mirror-redirects-clients-to-loopback.md).

**How it showed** Under a public origin, a named mirror on the site's network failed if it redirected, and so did a private address in `repo.toml`'s
`mirrors`. In a private fleet, a client on a mirror's own host couldn't use that mirror, since Debian resolves the host's name to 127.0.1.1.

**Cause** Everything was judged by the origin's scope, also what the user had chosen.

**Fix** A named mirror sets the scope of its own redirects, a literal address in `repo.toml` is trusted, and 127.0.1.1 passes where private addresses do. The refusal
names `--mirror`.

**Test** `TestANamedMirrorMayRedirectWithinItsOwnScope`, `TestAPrivateFleetsMirrorIsReachedByItsHostsOwnName` and
`TestAReaderTrustsAnAddressInItsOwnSettings`, each seen to fail without its part of the fix. The mirror's test of the rule now learns of its relay
from the signed list, and still fails without the rule. The tester's case passes.

**Cost** None.

**What failed, and wrong guesses** Judging each redirect by who sent it would be exact, but a permanent one is remembered, and later requests don't
show where they came from. The next try gave all named mirrors one scope, and a tester had a public one redirect to loopback by it. Each now has a client of its own, and `TestANamedMirrorDoesNotBorrowAnothersScope` fails without that.

**For the changelog** None: no release had it.
