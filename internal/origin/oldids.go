package origin

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A pastRequest is what became of a request, or of an earlier one with its name.
type pastRequest struct {
	state.Result
	decided  bool
	segments uint64 // as in [state.Publish]
}

// findRequest asks the state, and for an old name the record's index.
func (r *replica) findRequest(ctx context.Context, by credential.Identity, id, name string, shared ...string) (past pastRequest) {
	r.mu.RLock()
	past.Result, past.decided = r.state.Decision(by, id, name, shared...)
	keys := r.state.OldIDKeys(by, id, name, shared...)
	index := r.state.Record // its pending acts aren't read
	r.mu.RUnlock()
	if len(keys) == 0 {
		return past
	}
	past.segments = index.Segments
	defer r.holdRecord(index)()
	outcome, err := record.FindID(ctx, r.store, index, keys[0])
	if outcome == "" && err == nil && len(keys) > 1 {
		outcome, err = record.FindID(ctx, r.store, index, keys[1])
	}
	switch {
	case errors.Is(err, record.ErrVolumeLost):
		return pastRequest{Result: state.Result{Err: state.ErrLostID(name)}, decided: true}
	case record.IsDamage(err):
		return pastRequest{Result: state.Result{Err: awaitRepair(err)}, decided: true}
	case err != nil:
		return pastRequest{Result: state.Result{Err: err}, decided: true}
	case outcome != "":
		return pastRequest{Result: view(r, func(s *state.State) state.Result { return s.OldDecision(outcome) }), decided: true}
	}
	return past
}

// recall looks among the record's acts for a name whose outcome is lost. Otherwise it returns result as it is.
func (r *replica) recall(ctx context.Context, publisher, name string, result state.Result) state.Result {
	if name == "" || !errors.Is(result.Err, control.ErrForgotten) {
		return result
	}
	act, err := r.findNamedAct(ctx, publisher, name)
	if err != nil {
		return state.Result{Err: err}
	}
	if act.Version == 0 || !view(r, func(s *state.State) bool { return s.SurvivedRecoveries(act.Version) }) {
		return result
	}
	root, _ := r.root(act.Version)
	outcome := control.Outcome{Version: act.Version, Root: root.Note, Made: true, Repeated: true}
	return state.Result{Settlement: control.Settlement{Landed: true, Outcome: outcome}, Digest: act.Digest}
}

// findNamedAct returns the act that the record has under a publisher's name for it, or the zero act.
func (r *replica) findNamedAct(ctx context.Context, publisher, name string) (none control.Act, _ error) {
	query := control.RecordQuery{Name: publisher, ID: name}
	for {
		page, err := r.searchRecord(ctx, query)
		if err != nil {
			return none, err
		}
		for _, act := range page.Acts {
			if act.Action != control.ActsLost {
				return act, nil
			}
		}
		if query.Next = page.Next; query.Next == 0 {
			return none, nil
		}
	}
}
