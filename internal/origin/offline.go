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
	heads                  []headAfter // in the log's order
}

// headAfter is the newest version once the log has been applied up to an index.
type headAfter struct{ index, version uint64 }

// headAt returns the version that was the newest at a log index.
func (o *offline) headAt(index uint64) (version uint64) {
	for _, head := range o.heads {
		if head.index <= index {
			version = head.version
		}
	}
	return version
}

func (o *offline) Apply(index uint64, data []byte) (any, error) {
	command, err := state.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	result := o.state.ApplyAt(index, command)
	o.heads = append(o.heads, headAfter{index, o.state.Head().Version})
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
	o.heads = append(o.heads, headAfter{index, restored.Head().Version})
	return nil
}
