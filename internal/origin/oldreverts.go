package origin

import (
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Release 0.8.0 listed no reverts in its checkpoints, and kept no requests in its backups. After a recovery from one, only the audit log names its reverts.

// recordedReverts are read once in a leader's term, since only a recovery adds to them.
type recordedReverts struct {
	read sync.Once
	all  []checkpoint.Reverted
}

// recordedReverts returns the audit log's reverts among the versions that a recovery has lately left unlogged.
func (p *publication) recordedReverts() []checkpoint.Reverted {
	known := &p.leader.recordedReverts
	known.read.Do(func() { known.all = p.readReverts() })
	return known.all
}

// readReverts goes back no further than a log's decisions would.
func (p *publication) readReverts() (all []checkpoint.Reverted) {
	now := time.Unix(p.now(), 0)
	p.replica.mu.RLock()
	first, last := p.replica.state.LatelyUnlogged(now)
	p.replica.mu.RUnlock()
	if first == 0 {
		return nil
	}
	current := p.replica.record()
	defer p.replica.holdRecord(current)()
	versions := 0
	for act, err := range record.BackwardWithPaths(p.leader.ctx, p.replica.store, current, checkpoint.ShortHash) {
		if err != nil { // damage must not stop every job
			break
		}
		if act.Version == 0 {
			continue
		}
		if versions++; act.Version < first || versions > state.MaxRequests || len(all) >= state.MaxRequests {
			break
		}
		if act.Action == control.Reverted && act.Version <= last {
			all = append(all, pathsOfRevert(act)...)
		}
	}
	return all
}

// pathsOfRevert lists them as a checkpoint would.
func pathsOfRevert(act record.Hashed[uint64]) (paths []checkpoint.Reverted) {
	unlisted := []checkpoint.Reverted{{Version: act.Version, Path: checkpoint.AnyPath}}
	if act.PathsUnknown {
		return unlisted
	}
	for path, err := range act.AllPaths {
		if err != nil || len(paths) == checkpoint.MaxRevertedPaths {
			return unlisted
		}
		paths = append(paths, checkpoint.Reverted{Version: act.Version, Path: path})
	}
	return paths
}
