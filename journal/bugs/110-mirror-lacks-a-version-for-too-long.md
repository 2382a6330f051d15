# 110. A mirror lacks a version for more than 10 s

State: partly fixed (a wait of 20 to 80 s remains when more than eight relays keep requests waiting and give nobody anything, or all freeze in the middle of a change)

**Found by** a model's fault run, in seed 43002: 12.5 s, while the mirror's relays were wiped, killed and full in turn. That record is gone, so its own cause can't be
shown. A model then found a way to break the same promise.

**How it showed** Ten relays and twelve leaves, as real processes. Freeze the relays and publish: on 0.4.0 the last leaf took 13.4 s, with the origin in reach.

**Cause** A mirror that knows eight relays or more doesn't listen to the origin. Frozen peers look like peers with no news, so it heard of the version at its next
check-in, up to 10 s later, and then waited 3 s for its peers.

**Fix** While it has nothing to fetch, such a mirror pings its announcer every 2 s, and asks the origin for its head if there is no answer. A mirror whose peers say nothing
in its first 3 s of waiting isn't [rationed](081-starved-fleet-floods-origin.md), and its probes of them don't hold objects back. The same run now takes 5.6 s.

The ration added a wait of its own: leaves behind relays that answer but give nothing looked like a starved fleet. Such leaves [no longer count as starved](../ration.md#who-counts-as-starved).

Relays that say at once that they lack what the plan has them pass on can be told from starved ones, which wait for it. A mirror that has had three such answers and no object
now insists after 3 to 6 s. Behind twelve such relays, with no push, the simulator's last mirror took 51 s, and now takes 5 to 7. Its starved fleets still take 4.1 to 7.5 copies. It wasn't run on real machines.

What remains is more than eight relays that keep asking the origin while they keep their followers' requests waiting, and peers that all freeze after they have begun to give. For their first seconds, both look
just like a fleet that is short of CPU, in which the origin must refuse. So the mirrors beyond the ration wait 20 to 60 s.

**Test** `TestAMirrorWhosePeersAllFreezeHasEachVersionInTime`, which took 10.4 to 13.9 s without the ping, and `TestAMirrorWhosePeersAreFrozenInsistsSoon`.
`TestMirrorsBehindStuckRelaysHaveAVersionInTime` took 58 s while all who asked were counted. `TestMirrorsBehindManyStuckRelaysHaveAVersionInTime` was an expected failure. `TestKnownManySlowRelaysHoldNobodyBack` has the fleet that those which remain look like.
`TestKnownMirrorsWhoseRelaysAllFreezeInMidChangeHaveItInTime` is the expected failure, at 40 s. With twelve relays that froze 0.1 to 0.8 s into a change, the simulator's last of 12 to 48 leaves took 5 to 8 s if they froze early, and else 34 to 81.

**Cost** A request of about 400 bytes every 2 s from each idle mirror to one peer.

**What failed, and wrong guesses** The first form of the ration made this far worse: 42 s. Then any 3 s of silence counted as frozen peers, but a full uplink is as silent,
and a simulated starved fleet took 9.5 copies. So only silence from the start counts.

**For the changelog** A mirror whose peers were all frozen or cut off could lack a version for 13 s, and now has it within about 6.

**Seen again** `slipway-lab faults`, seed 321006, at commit 1493b6f: a mirror lacked a version for 10.4 s, with no hiccups, while CI ran on the same machine. Eight other runs were clean.
It hasn't been traced, so it may have another cause, and no test shows it.

**Run again** Seeds 321006, 43002 and 6019 ran once each at commit 79dfabe0, on three cores of a busy host. All passed, with no stall excused. That explains none of the earlier waits.
