# 92. One mirror or host holds up or bloats the others

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A relay that trickled the mirror list, or sent junk for it, froze a mirror's list. One that sent 9.5 MB of headers took a mirror to 300 MiB. A
false hint of a takedown stalled a client's reads. One host's searches of old versions stalled others' unpinned reads.

**Cause** The list's fetch had no deadline, and paused by the bytes received. Go allows 10 MiB of headers. The client waited for every server's orders. One host
could take every place for searching.

**Fix** A source has 20 s for the list, and the origin is asked if it fails; the pause follows the list that is held. Headers are bounded at 32 KiB. Once one
server denies newer orders, the others get 1 s. A host gets one of the two places.

**Test** `TestARelayThatKeepsAListBackCostsOnlyTime`, `TestAReplyWithAHugeHeadIsRefused`, `TestAFalseHintOfAnOrderCostsLittle` and
`TestOneHostsSearchesLeaveRoomForAnothers`, seen to fail without the fix. `TestAnOrderThatIsSlowToComeIsWaitedFor` holds the other side. The cases
relay-freezes-mirror-list, relay-headers-eat-memory and unpinned-one-host-stalls-others pass.

**Cost** A mirror that lies about orders still costs a client 1 s a command.

**For the changelog** One bad mirror could keep others from taking new mirror lists, fill their memory, or stall clients.
