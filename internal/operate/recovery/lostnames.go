package recovery

import (
	"context"
	"math"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/read/writeonce"
)

// lostNamesTimeout keeps slow servers from holding up a recovery for the sake of versions that it gives up.
const lostNamesTimeout = time.Minute

// keepLostNames gives a tombstone to each write-once file that only the versions left out have, since readers may have had it.
// That takes only their manifests, which may be there though some files are not.
func (r *run) keepLostNames(ctx context.Context, p *plan.Plan, trees *salvage) error {
	rules := &p.Checkpoint.Paths
	patterns, err := writeonce.InForce(rules.Immutable, math.MaxUint64)
	if err != nil || len(rules.Immutable) == 0 {
		return err
	}
	known := tombstones{}
	for _, t := range rules.Tombstones {
		known[t.Path] = t.Sum
	}
	names, nodes := writeonce.NewLedger(patterns, known), salvagedNodes{trees, time.Now().Add(lostNamesTimeout)}
	var unread []uint64
	read := p.Content.Tree
	for _, root := range p.GivenUp {
		if names.AddLost(manifest.Diff(ctx, nodes, read, root.Tree)) != nil {
			unread = append(unread, root.Version)
		} else {
			read = root.Tree
		}
	}
	if len(unread) > 0 {
		r.Logger.Warn("no server gave all the names in some versions that are left out, so their write-once paths can get other bytes",
			"versions", len(unread), "last", unread[len(unread)-1])
	}
	rules.Tombstones = append(rules.Tombstones, names.Tombstones(uint64(len(known))*checkpoint.PathRecordSize, p.Stamp)...)
	return ctx.Err()
}

type tombstones map[checkpoint.PathHash]object.ID

func (t tombstones) Tombstone(path string) (sum object.ID, found bool) {
	sum, found = t[checkpoint.HashPath(path)]
	return sum, found
}
