package state

import (
	"encoding/json"
	"errors"

	"github.com/harborline/slipway/internal/trust"
)

// SnapshotHead returns a snapshot's newest version, or the zero root. Unlike [Restore] it needs no keys.
func SnapshotHead(data []byte) (trust.SignedRoot, error) {
	var snap snapshot
	err := json.Unmarshal(data, &snap)
	if err = errors.Join(err, checkFormat(snap.Format)); err != nil {
		return trust.SignedRoot{}, err
	}
	if len(snap.Roots) == 0 {
		return trust.SignedRoot{}, nil
	}
	return trust.ParseRoot([]byte(snap.Roots[len(snap.Roots)-1]))
}
