package state

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

type snapshot struct {
	Format     ClusterVersion `json:"format"`
	Lists      [][]byte       `json:"lists"`
	Roots      []string       `json:"roots,omitempty"` // written by withRoots
	Takedowns  string         `json:"takedowns,omitempty"`
	Checkpoint []byte         `json:"checkpoint,omitempty"`
	stored
}

// Snapshot encodes the state. It holds the online key.
func (s *State) Snapshot() ([]byte, error) {
	snap := snapshot{
		Format: s.ClusterVersion(), Lists: Lists(s.chain), Takedowns: string(s.takedowns.Note),
		Checkpoint: s.checkpoint.Encode(0), stored: s.stored,
	}
	rest, err := json.Marshal(&snap)
	if err != nil {
		return nil, err
	}
	return withRoots(rest, s.roots), nil
}

// withRoots adds the field "roots" to an encoded snapshot. They are most of it, and
// json.Marshal would need five times their size in memory.
func withRoots(rest []byte, roots []trust.SignedRoot) []byte {
	size := len(rest)
	for _, root := range roots {
		size += len(root.Note) + len(root.Note)/8 // for escapes
	}
	data := append(make([]byte, 0, size), `{"roots":[`...)
	for i, root := range roots {
		if i > 0 {
			data = append(data, ',')
		}
		quoted, _ := json.Marshal(string(root.Note)) // a string can't fail
		data = append(data, quoted...)
	}
	data = append(data, "],"...)
	return append(data, rest[1:]...)
}

// Restore undoes Snapshot. The chain holds the first key list. Any roots that the
// caller has at hand, oldest first, are shared and not parsed again.
func Restore(chain *trust.Chain, data []byte, parsed ...trust.SignedRoot) (*State, error) {
	var snap snapshot
	err := json.Unmarshal(data, &snap)
	if err = errors.Join(err, checkFormat(snap.Format)); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	s := &State{stored: snap.stored}
	if s.chain, err = Extend(chain, snap.Lists); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	if s.Secret != "" {
		if s.signer, err = signerFor(s.chain, s.Secret); err != nil {
			return nil, fmt.Errorf("snapshot: %w", err)
		}
	}
	if s.roots, err = parseRoots(snap.Roots, parsed); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	if s.takedowns, err = trust.ParseTakedowns([]byte(snap.Takedowns)); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	if len(snap.Checkpoint) > 0 {
		if s.checkpoint, err = checkpoint.Open(s.chain, nil, snap.Checkpoint); err != nil {
			return nil, fmt.Errorf("snapshot: %w", err)
		}
	}
	s.Requests.reindex()
	s.indexGrants()
	return s, nil
}

func parseRoots(notes []string, parsed []trust.SignedRoot) ([]trust.SignedRoot, error) {
	roots := make([]trust.SignedRoot, 0, len(notes))
	for _, note := range notes {
		if len(parsed) > 0 && string(parsed[0].Note) == note {
			roots = append(roots, parsed[0])
			parsed = parsed[1:]
			continue
		}
		root, err := trust.ParseRoot([]byte(note))
		if err != nil {
			return nil, err
		}
		roots = append(roots, root)
		for len(parsed) > 0 && parsed[0].Version <= root.Version {
			parsed = parsed[1:]
		}
	}
	return roots, nil
}
