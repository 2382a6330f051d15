package replica

// A mark proves a disk only against what has happened on one machine. If the node
// has since run on another, the first still has an old disk and, for
// MarkLifetime, a mark that fits it.
//
// But no vouch is taken in that time, so the boot on the other machine was proven by an entry that
// names it, and a majority without it holds that entry. So does whoever can win an
// election. That is how the old mark is found out: boots that are linked by a mark
// share a lineage, and a boot doesn't count if the log has gone on to another.

// A Lineage is a run of one node's boots, each proven by the mark of the one before.
type Lineage struct {
	// ID is the upper half of each boot's id. It is zero for no lineage.
	ID uint32 `json:"id"`
	// Named says that a committed entry has named one of the boots. Until then, as
	// just after a vouch, the log names only lineages that came before this one.
	Named bool `json:"named,omitempty"`
}

// nextBoot makes the id of a boot that continues l, or else begins a lineage. Peers
// learn from the id that the lineage has been named: it is then even.
func (l Lineage) nextBoot(random uint64) uint64 {
	if l.ID == 0 {
		return random | 1
	}
	boot := uint64(l.ID)<<32 | uint64(uint32(random)) | 1
	if l.Named {
		boot--
	}
	return boot
}

func lineageOf(boot uint64) Lineage { return Lineage{ID: uint32(boot >> 32), Named: boot%2 == 0} }

func sameLineage(a, b uint64) bool { return lineageOf(a).ID == lineageOf(b).ID }

// checkLineage applies the rule to this node, after a change to its log.
//
// A boot that has said that it is proven never takes that back,
// so the node goes on as a new boot of its lineage.
func (r *Replica) checkLineage() {
	wasProven := r.proven()
	r.proof.superseded = r.superseded(r.id, r.proof.lineage)
	if wasProven && !r.proven() {
		r.boot = r.proof.lineage.nextBoot(r.random.Uint64())
	}
}

// heedSuperseded takes a peer's word that this node has run elsewhere. Only a leader can extend
// this log to show that, and the node must not answer from its old disk meanwhile. A peer with
// fewer commits is not believed: it may have yet to learn of this lineage.
func (r *Replica) heedSuperseded(e Envelope) {
	if e.Sample.Superseded && e.Commit >= r.hard.Commit {
		r.proof.silentUntil = max(r.proof.silentUntil, e.Commit+1)
	}
}

// toldSuperseded reports whether the node has yet to get past the log of a peer that said so.
func (r *Replica) toldSuperseded() bool { return r.machine.applied < r.proof.silentUntil }

// superseded reports whether this log shows that a node may have run since the
// boots of a lineage. It is so until an entry that names the lineage commits again.
func (r *Replica) superseded(node uint64, l Lineage) bool {
	if !l.Named {
		return false
	}
	current := lineageOf(r.membership.Boots[node]).ID == l.ID
	for _, e := range r.entriesFrom(r.membershipIndex() + 1) {
		id, boot, namesBoot := parseBootEntry(e)
		switch {
		case !namesBoot || id != node:
		case lineageOf(boot).ID != l.ID:
			current = false
		case e.GetIndex() <= r.hard.Commit:
			current = true
		}
	}
	return !current
}
