# 110. A mirror lacks a version for more than 10 s

State: partly fixed (a wait of 20 to 60 s remains when eight or more relays are all stuck without saying so)

**Found by** a model's fault run, in seed 43002: 12.5 s, while the mirror's relays were wiped, killed and full in turn. That record is gone, so its own cause can't be
shown. A model then found a way to break the same promise.

**How it showed** Ten relays and twelve leaves, as real processes. Freeze the relays and publish: on 0.4.0 the last leaf took 13.4 s, with the origin in reach.

**Cause** A mirror that knows eight relays or more doesn't listen to the origin. Frozen peers look like peers with no news, so it heard of the version at its next
check-in, up to 10 s later, and then waited 3 s for its peers.

**Fix** While it has nothing to fetch, such a mirror pings its announcer every 2 s, and asks the origin for its head if there is no answer. A mirror whose peers say nothing
in its first 3 s of waiting isn't [rationed](081-starved-fleet-floods-origin.md), and its probes of them don't hold objects back. The same run now takes 5.6 s.

What remains comes from the ration. Peers that answer but never get the version, and report no full disk, look like peers that are starved. If there are eight relays or more, and more than eight mirrors have only
such peers, those beyond the ration wait 20 to 60 s. The same holds if all their peers freeze in the middle of a change.

**Test** `TestAMirrorWhosePeersAllFreezeHasEachVersionInTime`, which took 10.4 to 13.9 s without the ping, and `TestAMirrorWhosePeersAreFrozenInsistsSoon`.
`TestMirrorsBehindStuckRelaysHaveAVersionInTime` shows what remains, and is expected to fail.

**Cost** A request of about 400 bytes every 2 s from each idle mirror to one peer.

**What failed, and wrong guesses** The first form of the ration made this far worse: 42 s. Then any 3 s of silence counted as frozen peers, but a full uplink is as silent,
and a simulated starved fleet took 9.5 copies. So only silence from the start counts.

**For the changelog** A mirror whose peers were all frozen or cut off could lack a version for 13 s, and now has it within about 6.
