package replica

import "fmt"

// A node on 0.4.0 that is stopped beside a missing peer ties its mark to the peers that
// remain, and can't start again without them. It does not if the missing one has just
// said farewell, since the whole cluster is then being shut down.

// A notice is the JSON that 0.4.0 reads from a greeting's stand-in message.
type notice string

// Farewells returns what a node that has stopped owes to peers on 0.4.0. They promise nothing.
func (r *Replica) Farewells() map[Member]Envelope {
	farewells := map[Member]Envelope{}
	for _, p := range r.peers {
		if r.reachable(p) && !p.disconnected && !p.sendsSamples {
			e := r.envelope(p, p.boot, nil)
			e.notice = notice(fmt.Sprintf(`{"farewell":{"disk":{"LastIndex":%d}}}`, r.lastIndex()))
			farewells[r.locate(p.id)] = e
		}
	}
	return farewells
}
