package origin

import (
	"slices"

	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// revertedOldJobs is [state.State.RevertedJobs] for the runs that release 0.8.0 took, whose keys only the audit log names.
func (p *publication) revertedOldJobs() (own []state.Reverted) {
	all := view(p.replica, (*state.State).RevertedNamed)
	p.findSenders(all)
	isOwn := func(r state.NamedRequest) bool {
		senders, _ := p.leader.senders.Load(r.Act)
		return slices.ContainsFunc(senders.([]string), func(by string) bool {
			return credential.MakerName(by) == credential.MakerName(p.by.Name) && r.WasSentAs(by, p.Name)
		})
	}
	for _, r := range all {
		if isOwn(r) {
			own = append(own, r.Reverted)
		}
	}
	return own
}

// findSenders has the leader know the publishers of some requests' acts. A stage's name may have been used twice.
func (p *publication) findSenders(requests []state.NamedRequest) {
	found, oldest := map[state.ActName][]string{}, p.replica.head().Version
	for _, r := range requests {
		if _, known := p.leader.senders.Load(r.Act); !known {
			found[r.Act], oldest = nil, min(oldest, r.Since)
		}
	}
	if len(found) == 0 {
		return
	}
	current := p.replica.record()
	defer p.replica.holdRecord(current)()
	for act, err := range record.BackwardWithPaths(p.leader.ctx, p.replica.store, current, func(string) (none struct{}) { return none }) {
		if err != nil || (act.Version != 0 && act.Version < oldest) { // damage must not stop every job
			break
		}
		name := state.ActName{Version: act.Version}
		if act.Action == control.Staged {
			name.Revision = act.Subject
		}
		if senders, wanted := found[name]; wanted {
			found[name] = append(senders, act.By)
		}
	}
	for name, senders := range found {
		p.leader.senders.Store(name, senders)
	}
}
