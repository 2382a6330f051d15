package state

import (
	"encoding/json"
	"errors"

	"github.com/harborline/slipway/internal/format/trust"
)

// SnapshotTrees returns a snapshot's newest version, or the zero root, and its stages and record. Unlike [Restore] it needs no keys.
func SnapshotTrees(data []byte) (head trust.SignedRoot, rest Unmirrored, err error) {
	var snap snapshot
	err = json.Unmarshal(data, &snap)
	if err = errors.Join(err, checkFormat(snap.Format)); err != nil {
		return head, rest, err
	}
	if len(snap.Roots) > 0 {
		head, err = trust.ParseRoot([]byte(snap.Roots[len(snap.Roots)-1]))
	}
	return head, Unmirrored{Record: snap.Record, Stages: snap.Staged}, err
}
