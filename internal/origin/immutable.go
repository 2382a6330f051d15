package origin

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/read/writeonce"
)

// indexesThatChange are paths that no pattern may match, since a pattern is for good.
var indexesThatChange = []string{"dists/stable/InRelease", "repodata/repomd.xml", "os/core.db", "noarch/repodata.json"}

// A declaration is one request for immutable patterns, on its way to the log.
type declaration struct {
	replica  *replica
	patterns []string // the new ones
	added    writeonce.Patterns
	review   *writeonce.Review
	reviewed trust.SignedRoot // the newest version so far
	releases []func()
}

// declareImmutable serves [control.DeclareImmutable].
func (s *adminService) declareImmutable(ctx context.Context, from control.Caller, patterns []string) (none control.None, _ error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayAdminister); err != nil {
		return none, err
	}
	defer s.activity.begin()()
	defer s.activity.reportTo(from)()
	return none, s.gateway.declare(ctx, from.Identity, patterns)
}

// declare adds immutable patterns. Publishes wait only while it reviews those that came meanwhile.
func (g *gateway) declare(ctx context.Context, by credential.Identity, patterns []string) error {
	d := &declaration{replica: g.replica}
	defer d.close()
	if err := d.begin(ctx, patterns); err != nil || len(d.patterns) == 0 {
		return err
	}
	if _, err := d.command(ctx); err != nil {
		return err
	}
	resume, err := g.sequencer.Pause(ctx)
	if err != nil {
		return err
	}
	defer resume()
	for {
		added, err := d.command(ctx)
		if err == nil {
			err = g.propose(state.Command{By: by, Immutable: added}).Err
		}
		if !errors.Is(err, state.ErrStale) {
			return err
		}
	}
}

// begin checks the patterns, and reviews the past.
func (d *declaration) begin(ctx context.Context, patterns []string) error {
	paths := view(d.replica, (*state.State).Checkpoint).Paths()
	d.patterns = slices.DeleteFunc(patterns, func(pattern string) bool {
		return slices.ContainsFunc(paths.Immutable(), func(known checkpoint.Immutable) bool { return known.Pattern == pattern })
	})
	added, err := writeonce.Compile(d.patterns)
	if err != nil || len(d.patterns) == 0 {
		return err
	}
	if i := slices.IndexFunc(indexesThatChange, added.Match); i >= 0 {
		return refuseToFreeze(indexesThatChange[i])
	}
	settled, err := writeonce.InForce(paths.Immutable(), math.MaxUint64)
	if err != nil {
		return err
	}
	d.added, d.review = added, writeonce.NewReview(added, settled, paths)
	logged, err := d.reviewLog(ctx)
	if err == nil {
		err = d.reviewVersions(ctx, logged)
	}
	if err == nil {
		err = d.review.EndLog(ctx)
	}
	return err
}

// reviewLog reviews the audit log, as far as that isn't lost. It returns a version up to which the log goes.
func (d *declaration) reviewLog(ctx context.Context) (through uint64, _ error) {
	through = d.replica.head().Version
	current := d.replica.record()
	release, err := d.replica.recordRefs.Keep(current.Tree)
	defer release()
	if err == nil {
		err = record.EachChange(ctx, d.replica.store, current, through, d.review.Logged)
	}
	if errors.Is(err, fail.ErrCorrupt) {
		err = awaitRepair(err)
	}
	return through, err
}

// reviewVersions reviews the retained versions that have come since the last call, up to one.
func (d *declaration) reviewVersions(ctx context.Context, through uint64) error {
	nodes := commit.Retained(d.replica.store.Nodes())
	for _, root := range view(d.replica, (*state.State).Roots) {
		if root.Version <= d.reviewed.Version || root.Version > through {
			continue
		}
		_, release, err := d.replica.store.Acquire(root.Version)
		if errors.Is(err, fail.ErrExpired) {
			continue
		}
		if err != nil {
			return awaitRepair(err)
		}
		d.releases = append(d.releases, release)
		if err := d.review.Retained(ctx, nodes, root.Tree); err != nil {
			return err
		}
		d.reviewed = root
	}
	return nil
}

// command reviews the newest versions, and returns the command for the head.
func (d *declaration) command(ctx context.Context) (*state.AddImmutable, error) {
	if err := d.reviewVersions(ctx, math.MaxUint64); err != nil {
		return nil, err
	}
	if err := d.spareIndexes(ctx); err != nil {
		return nil, err
	}
	rewritten, err := d.review.Rewritten(ctx)
	if err != nil {
		return nil, err
	}
	if len(rewritten) > 0 {
		return nil, fail.As(fail.ErrUsage, "nothing was declared: %d of the files that match have had other content, such as %q; use narrower patterns, or rename those files with slipway mv",
			len(rewritten), rewritten[:min(len(rewritten), 5)])
	}
	size := view(d.replica, (*state.State).Paths).Size()
	return &state.AddImmutable{Patterns: d.patterns, Head: d.reviewed.Version, Tombstones: d.review.Tombstones(size, d.reviewed.Stamp+1)}, nil
}

// spareIndexes refuses patterns that match the newest version's indexes. They would not bind those, but may well
// bind what else the repository rewrites, such as the file that an index's symlink leads to.
func (d *declaration) spareIndexes(ctx context.Context) error {
	if d.reviewed.Version == 0 {
		return nil
	}
	index, err := d.replica.indexes.Find(ctx, d.replica.indexSource(), d.reviewed.Tree, d.added.Match)
	switch {
	case err != nil:
		return commit.Damaged(err)
	case index != "":
		return refuseToFreeze(index)
	}
	return nil
}

func refuseToFreeze(index string) error {
	return fail.As(fail.ErrUsage, "nothing was declared: that would match indexes too, such as %q, and a pattern is for good; use narrower ones, such as '*.deb'", index)
}

func (d *declaration) close() {
	for _, release := range d.releases {
		release()
	}
}
