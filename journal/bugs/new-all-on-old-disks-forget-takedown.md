# A cluster that starts whole on old disks forgets a takedown

State: fixed

**Found by** a model's independent test of this round's fixes. 0.4.0 has it too.

**How it showed** Three nodes were started without `recover` on backups that lacked only a takedown. They gave the file, beside a listed mirror with the order. The next takedown took the same serial, so the mirror ignored it.

**Cause** A node stopped heeding the mirrors once a proven majority had answered, and nodes that all start together prove each other. The leader's [own survey](new-all-on-old-disks-ask-no-mirror.md) looked only at roots and key lists.

**Fix** Every node asks the mirrors at every start, and no majority overrules what they show. The leader's survey compares orders too, before it takes a change. A node that lacks an order tells the others, which then ask again.
The rest is [the same guard](new-next-takedown-hides-missed-order.md) as for one node.

It is a last guard behind `recover`. With a proven majority, it misses an order that no mirror shows at the start, or to the leader a minute later.

**Test** `TestAClusterOnOldDisksHeedsOrdersThatAMirrorHas`, seen to fail without the fix. The tester's script passes.

**Cost** A node answers readers up to 3 s after its start if a listed mirror is silent, where it took a second. A mirror that holds a false order, signed with a stolen key or by a forked node, stops each node that starts, until `rotate`.

**For the changelog** An origin whose nodes were all started on backups from before a takedown no longer gives the file if a mirror knows of the order.
