package state

import "github.com/harborline/slipway/internal/format/checkpoint"

// A LogEnd is what a log comes to with the entries that aren't known to be committed. A leader that died at once may have acknowledged them.
type LogEnd struct {
	Stages Stages
	Tail   Tail
}

// A Tail is what those entries would add to the checkpoint, as far as that keeps a job or a stage from landing twice.
type Tail struct {
	IDs []checkpoint.ID `json:"ids,omitempty"`
	LateEnds
}

// EndOf applies such entries to a copy of the state.
func (s *State) EndOf(commands []Command) (LogEnd, error) {
	if len(commands) == 0 {
		return LogEnd{Stages: s.Staged}, nil
	}
	snapshot, err := s.Snapshot()
	if err != nil {
		return LogEnd{}, err
	}
	copied, err := Restore(s.chain.Through(1), snapshot, s.roots...)
	if err != nil {
		return LogEnd{}, err
	}
	for _, c := range commands {
		copied.Apply(c)
	}
	before, err := s.Contents()
	if err != nil {
		return LogEnd{}, err
	}
	after, err := copied.Contents()
	ends := LateEnds{without(after.Endings, before.Endings), without(after.Reverted, before.Reverted)}
	return LogEnd{copied.Staged, Tail{without(after.IDs, before.IDs), ends}}, err
}
