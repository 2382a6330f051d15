package origin

import (
	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// offline replays a log with no effect on the store, since the entries at its
// end may never have been committed.
type offline struct {
	consensus.StateMachine // nothing is fetched
	first                  *trust.Chain
	state                  *state.State
	steps                  []replayStep // in the log's order
}

// A replayStep is a snapshot or an entry, and the newest version, key list and orders after it.
type replayStep struct {
	index, version, keyList uint64
	orders                  []trust.Order
	redo                    func() error
}

func (o *offline) addStep(index uint64, redo func() error) {
	o.steps = append(o.steps, replayStep{index, o.state.Head().Version, o.state.Chain().Seq(), o.state.Takedowns().Orders, redo})
}

// at returns the last step up to a log index.
func (o *offline) at(index uint64) replayStep {
	last := replayStep{keyList: o.first.Seq()}
	for _, step := range o.steps {
		if step.index <= index {
			last = step
		}
	}
	return last
}

// rewind takes back the entry that added the key list after keyList, and all later ones.
func (o *offline) rewind(keyList uint64) error {
	steps := o.steps
	o.steps = nil
	o.state = state.New(o.first)
	for _, step := range steps {
		if step.keyList > keyList {
			break
		}
		if err := step.redo(); err != nil {
			return err
		}
	}
	return nil
}

func (o *offline) Apply(index uint64, data []byte) (any, error) {
	command, err := state.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	result := o.state.ApplyAt(index, command)
	o.addStep(index, func() error {
		_, err := o.Apply(index, data)
		return err
	})
	if command.Recover != nil {
		return nil, result.Err
	}
	return nil, nil
}

func (o *offline) Snapshot() ([]byte, error) { return o.state.Snapshot() }

func (o *offline) Restore(index uint64, snapshot []byte) error {
	restored, err := state.Restore(o.first, snapshot)
	if err != nil {
		return err
	}
	o.state = restored
	o.addStep(index, func() error { return o.Restore(index, snapshot) })
	return nil
}
