package origin

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
)

// keepHouse lets go of what no upload, log entry or version needs any more, and
// mends a store that has fallen behind the state.
func (n *node) keepHouse(ctx context.Context) {
	interval := min(max(time.Duration(n.config.Retention)/16, 250*time.Millisecond), 5*time.Second)
	complain := complainer(n.log, "housekeeping failed")
	every(ctx, interval, func() {
		err := n.leases.rotate(time.Now())
		if status := n.raft.Status(); status.Proven { // so the log has been replayed
			if n.behind() != nil {
				err = errors.Join(err, n.FetchRetained(ctx, nil))
			}
			err = errors.Join(err, n.pins.sweep(status.Applied, n.treesInTransit))
		}
		complain(ctx, err)
	})
}

// compactLog stops laggards being sent the entries and snapshots that name expired trees.
func (n *node) compactLog(ctx context.Context) {
	for {
		select {
		case <-n.expiries:
			n.raft.Compact(n.expiredThrough.Load())
		case <-ctx.Done():
			return
		}
	}
}

// treesInTransit returns the trees of log entries and versions that are not yet
// in the store, and the record's. It looks in the order in which they move, so it misses none.
func (n *node) treesInTransit() (map[object.ID]bool, error) {
	entries, err := n.raft.Unapplied()
	if err != nil {
		return nil, err
	}
	trees := map[object.ID]bool{}
	for _, data := range entries {
		command, err := state.DecodeCommand(data)
		if err != nil {
			return nil, err
		}
		trees[command.Tree()] = true
	}
	trees[view(n.replica, (*state.State).RecordSoFar).Tree] = true
	roots := view(n.replica, (*state.State).Roots)
	lacking, _ := compareVersions(roots, n.store.VersionNumbers())
	for _, root := range lacking {
		trees[root.Tree] = true
	}
	return trees, nil
}

// complainer returns a function that logs each new error of a repeated task once.
func complainer(log *slog.Logger, what string) func(context.Context, error) {
	var last string
	return func(ctx context.Context, err error) {
		if err == nil {
			last = ""
		} else if ctx.Err() == nil && err.Error() != last {
			last = err.Error()
			log.Warn(what, "error", err)
		}
	}
}
