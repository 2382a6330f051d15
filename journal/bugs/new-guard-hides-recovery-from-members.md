# Nodes that were left behind don't hear of a recovery on a private address

State: fixed

**Found by** a model's independent test of this round's fixes. It came with [the rule on mirrors' addresses](072-mirror-redirects-origin.md); 0.4.0 stops them.

**How it showed** Two members had public addresses, and the recovered one a private address. The two came back, could reach it, and went on acknowledging publishes from outside, which were lost.

**Cause** A node asked its absent members with the client for mirrors, which refuses any address that is narrower than the widest member's.

**Fix** The members' own addresses are exempt, since the admin chose them. Their redirects are not. The `mirrors` in `repo.toml` stay under the rule: `repo refresh` copies them from what mirrors chose.

Publishers had a like fault, found by reading: they judged mirrors' addresses by the absent members alone, and so asked no private mirror if those names didn't resolve. The leader now sends every member's URL.

**Test** `TestAMemberIsAskedThoughItsAddressIsNarrowerThanTheOthers` and `TestMirrorsAreAskedThoughTheAbsentMemberCannotBeFound`, seen to fail without the fix. The tester's script passes, and so does the case mirror-redirects-origin-to-loopback.

**Cost** A field in the reply to `begin`, which 0.4.0 ignores.

**For the changelog** Nothing: no release had it.
