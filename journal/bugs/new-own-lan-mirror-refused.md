# A site's own mirror is refused for its address

State: fixed

**Found by** a model's independent test of [the rule on addresses](new-mirror-redirects-clients-to-loopback.md).

**How it showed** Under a public origin, a named mirror on the site's network failed if it redirected, and so did a private address in `repo.toml`'s
`mirrors`. In a private fleet, a client on a mirror's own host couldn't use that mirror, since Debian resolves the host's name to 127.0.1.1.

**Cause** Everything was judged by the origin's scope, also what the user had chosen.

**Fix** A named mirror sets the scope too, a literal address in `repo.toml` is trusted, and 127.0.1.1 passes where private addresses do. The refusal
names `--mirror`.

**Test** `TestANamedMirrorMayRedirectWithinItsOwnScope`, `TestAPrivateFleetsMirrorIsReachedByItsHostsOwnName` and
`TestAReaderTrustsAnAddressInItsOwnSettings`, each seen to fail without its part of the fix. The mirror's test of the rule now learns of its relay
from the signed list, and still fails without the rule. The tester's case passes.

**Cost** A reader that names a private mirror and a public one would follow the public one's redirect to a private address.

**What failed, and wrong guesses** Judging each redirect by who sent it would be exact, but a permanent one is remembered, and later requests don't
show where they came from.

**For the changelog** None: no release had it.
