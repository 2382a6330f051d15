package plan

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
)

// mergeIDs settles which requests the head includes, of the log's and of the checkpoints'.
func (d *decision) mergeIDs() {
	p := &d.plan
	p.Descent = d.descentFrom(d.log.wholeHistory())
	if p.Pruned { // any request may have lost a file
		p.Descent.Through = 0
	}
	known := []span{{1, min(d.log.head(), p.Descent.DroppedFrom-1)}}
	knownOrAged := slices.Clone(known) // a checkpoint of release 0.6.0 lets go of old ids, which no better mirror would have either
	ids := idSet{}
	p.OldIDsLogged = true
	for _, w := range slices.Backward(d.witnesses()) {
		descent := d.descentFrom(w.Versions)
		listed := span{w.IDsFrom, min(w.head(), descent.DroppedFrom-1)}
		if old := p.OldIDs.With(w.OldIDs); w.believed || !old.IsCrowded() {
			p.OldIDs = old
		} else if len(w.OldIDs) > 0 && len(w.IDs) > 0 { // a thief's could refuse every new id
			listed.first = max(listed.first, w.IDs[0].Version+1)
		}
		p.OldIDsLogged = p.OldIDsLogged && d.logHasOldIDs(w.Account)
		known = append(known, listed)
		if w.Seq > 0 {
			listed.first = 1
		}
		knownOrAged = append(knownOrAged, listed)
		for _, id := range w.IDs {
			fate := descent.Of(id.Version)
			id.Doubtful = id.Doubtful || p.Pruned || fate == state.Unknown || !w.believed // a false one would pass for a publish that has landed
			if other, met := ids[id.Name]; fate != state.Dropped && (!met || other.Doubtful || !id.Doubtful) {
				ids[id.Name] = id
			}
		}
	}
	p.IDs = ids.oldestFirst()
	for _, key := range d.chain.Latest().Keys {
		versions := span{key.First, min(key.Last, p.Content.Version)}
		p.IDsUnknown += versions.countOutside(known)
		p.Checkpoint.LostIDs = p.Checkpoint.LostIDs || versions.countOutside(knownOrAged) > 0
	}
}

// logHasOldIDs reports whether the log has seen all the ids that a witness no longer lists.
func (d *decision) logHasOldIDs(w Account) bool {
	if len(w.OldIDs) == 0 {
		return true
	}
	if d.plan.Forked != 0 || len(w.IDs) == 0 {
		return false
	}
	return !w.After(d.log.Position) || slices.ContainsFunc(d.log.IDs, func(id checkpoint.ID) bool { return id.Name == w.IDs[0].Name })
}

type idSet map[[checkpoint.NameSize]byte]checkpoint.ID

// oldestFirst is the order in which the origin forgets ids.
func (s idSet) oldestFirst() []checkpoint.ID {
	return slices.SortedFunc(maps.Values(s), func(a, b checkpoint.ID) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), bytes.Compare(a.Name[:], b.Name[:]))
	})
}

// A span is the versions from first to last.
type span struct{ first, last uint64 }

// countOutside returns how many of the span's numbers are in none of the others.
func (s span) countOutside(others []span) (count uint64) {
	next := s.first
	for _, other := range slices.SortedFunc(slices.Values(others), func(a, b span) int { return cmp.Compare(a.first, b.first) }) {
		if other.first <= min(other.last, s.last) && other.last >= next {
			count += max(other.first, next) - next
			next = other.last + 1
		}
	}
	return count + max(s.last+1, next) - next
}

// descentFrom returns how much of a witness's history the content has.
func (d *decision) descentFrom(history []version) state.Descent {
	keys := d.chain.Latest()
	descent := state.Descent{DroppedFrom: d.plan.Content.Version + 1}
	for _, v := range slices.Backward(history) {
		switch {
		case d.ancestors.includes(v):
			descent.Through = v.Number
			return descent
		case trust.Epoch(v.Number) < trust.Epoch(d.plan.Content.Version) && !d.hasAccountAfter(trust.Epoch(v.Number)):
			// An earlier recovery may have kept its content under another number, and nothing tells.
		case d.ancestors.excludes(v):
			descent.DroppedFrom = min(descent.DroppedFrom, v.Number)
		case !inRange(keys, v.Number):
			descent.DroppedFrom = min(descent.DroppedFrom, keys.Before(v.Number)+1)
		}
	}
	return descent
}

// hasAccountAfter reports whether the log or a checkpoint is from after the recovery that ended an epoch.
func (d *decision) hasAccountAfter(epoch uint64) bool {
	return trust.Epoch(d.log.head()) > epoch || slices.ContainsFunc(d.Accounts, func(a Account) bool { return trust.Epoch(a.head()) > epoch })
}
