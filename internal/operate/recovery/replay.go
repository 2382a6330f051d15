package recovery

import (
	"math"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/state"
)

// A replay applies a log with no effect on the store, since the entries at its end may never have been committed.
type replay struct {
	consensus.StateMachine // nothing is fetched
	first                  *trust.Chain
	state                  *state.State
	index                  uint64 // of the last entry that was applied
	// through is the last entry to apply, besides a recovery's.
	through uint64
	// recovery is what a recovery's entry stands for. It isn't encoded, since JSON garbles text that isn't UTF-8.
	recovery *state.Recover
	// before, unless nil, is called before each entry.
	before func(index uint64, c state.Command) error
}

func newReplay(first *trust.Chain, through uint64) *replay {
	return &replay{first: first, state: state.New(first), through: through}
}

func (r *replay) Apply(index uint64, data []byte) (any, error) {
	command, err := state.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	if command.Recover != nil {
		command.Recover = r.recovery
		return nil, r.state.ApplyAt(index, command).Err
	}
	if index > r.through {
		return nil, nil
	}
	if r.before != nil {
		if err := r.before(index, command); err != nil {
			return nil, err
		}
	}
	r.state.ApplyAt(index, command)
	r.index = index
	return nil, nil
}

func (r *replay) Snapshot() ([]byte, error) { return r.state.Snapshot() }

func (r *replay) Restore(index uint64, snapshot []byte) (err error) {
	r.index = index
	r.state, err = state.Restore(r.first, snapshot)
	return err
}

// readLog returns what a log comes to at each point where a recovery may leave it.
func readLog(first *trust.Chain, best consensus.Log, choice consensus.Choice) (plan.Log, error) {
	log := plan.Log{Elected: choice.Elected, Sole: choice.Sole, Complete: choice.Complete, Overrulable: choice.Overrulable, Cut: choice.Cut}
	r := newReplay(first, math.MaxUint64)
	note := func(mayEnd bool) error {
		if log.Committed.Chain != nil && !mayEnd {
			return nil
		}
		now, err := plan.StateOf(r.index, r.state)
		if log.Committed.Chain == nil {
			log.Committed = now
		}
		if mayEnd {
			log.Ends = append(log.Ends, now)
		}
		return err
	}
	r.before = func(index uint64, c state.Command) error {
		if index <= choice.Commit {
			return nil
		}
		return note(c.Rotate != nil)
	}
	if err := best.Replay(r); err != nil {
		return log, err
	}
	err := note(true)
	return log, err
}
