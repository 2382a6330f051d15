package origin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/harborline/slipway/internal/base/decompress"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/keylock"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// maxNamedEmbargoed is how many paths a refusal names, and maxComparedEmbargoed how many files one reading of a stage looks for.
const (
	maxNamedEmbargoed    = 20
	maxComparedEmbargoed = 100_000
)

// stagedSums remember which files each stage may have, so that a publish which has none of them reads no stage. The zero value is ready.
type stagedSums struct {
	reading keylock.Set[string]
	byStage sync.Map // of *sumSet
}

// A sumSet has 8 bytes of the SHA-256 of each file that a stage's revisions have brought, at about 20 bytes each.
type sumSet struct {
	first, through uint64 // the revisions that have been read

	mu   sync.RWMutex
	sums map[[8]byte]struct{}
}

func (s *sumSet) has(sum object.ID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, found := s.sums[[8]byte(sum[:])]
	return found
}

func (s *sumSet) add(sum object.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sums[[8]byte(sum[:])] = struct{}{}
}

// of reads only the revisions that are new. The caller keeps the stage's tree.
func (all *stagedSums) of(ctx context.Context, objects stage.Objects, found state.Stage) (*sumSet, error) {
	unlock, err := all.reading.Lock(ctx, found.Name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	known, _ := all.byStage.Load(found.Name)
	set, _ := known.(*sumSet)
	if first := found.Revisions[0].Number; set == nil || set.first < first {
		set = &sumSet{first: first, sums: map[[8]byte]struct{}{}}
		all.byStage.Store(found.Name, set)
	}
	read := sort.Search(len(found.Revisions), func(i int) bool { return found.Revisions[i].Number > set.through })
	found.Revisions = found.Revisions[read:]
	contents, _, err := objects.Contents(ctx, found)
	if err != nil {
		return nil, err
	}
	for i, content := range contents {
		for file, err := range objects.Files(ctx, content) {
			if err != nil {
				return nil, err
			}
			set.add(file.Sum)
		}
		set.through = found.Revisions[i].Number
	}
	return set, nil
}

// keepOnly forgets the other stages.
func (all *stagedSums) keepOnly(names []string) {
	for name := range all.byStage.Range {
		if !slices.Contains(names, name.(string)) {
			all.byStage.Delete(name)
		}
	}
}

// checkEmbargo refuses a request that would make public a file which only a stage under embargo has.
// It heeds only the staged paths that the publisher may read, or a refusal would confirm a guess.
func (p *publication) checkEmbargo(ctx context.Context) error {
	stages := p.replica.stages()
	var embargoed []string
	for _, open := range stages.Open {
		if !open.Spreading && !control.IsWhenSpread(open.Name) {
			embargoed = append(embargoed, open.Name)
		}
	}
	p.stagedSums.keepOnly(embargoed)
	staysPrivate := p.Stage != "" && (p.Intent == nil || !p.Intent.SpreadOnly) && !stages.Find(p.Stage).Spreading
	if (staysPrivate && !isQueue(stages, p.Stage)) || p.Revert != 0 || p.allowsStaged(string(p.Scope)) {
		return nil
	}
	for _, name := range embargoed {
		if name == p.Stage || (staysPrivate && isQueue(stages, name)) {
			continue
		}
		err := p.checkEmbargoOf(ctx, name)
		if retry, unread := errors.AsType[*control.RetryError](err); unread {
			return &control.RetryError{Reason: fmt.Sprintf("stage %s can't be read, so this could end its embargo (if that lasts, drop it or give --allow-staged .): %s", name, retry.Reason)}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isQueue reports whether a stage's name has landed before, as a build farm's has. Its next landing may come
// at any time, so it takes no file from a stage that is new. Queues may share files, as an urgent fix does.
func isQueue(stages state.Stages, name string) bool {
	return slices.ContainsFunc(stages.Landed, func(l state.Landed) bool { return l.Name == name })
}

func (p *publication) checkEmbargoOf(ctx context.Context, name string) error {
	defer p.activity.begin()()
	found, release, err := p.replica.acquireStage(control.StageRevision{Name: name})
	if errors.Is(err, fail.ErrNotFound) { // it has ended meanwhile
		return nil
	}
	if err != nil {
		return err
	}
	defer release()
	sums, err := p.stagedSums.of(ctx, p.stageObjects(), found)
	if err != nil {
		return err
	}
	suspects := map[object.ID]string{} // a path for each SHA-256
	for c, err := range p.uploaded(ctx) {
		if err != nil {
			return err
		}
		if ref, _ := c.New.Ref(); !sums.has(c.New.Sum) || p.allowsStaged(c.Path) || p.replica.store.IsPublic(ref.ID) || p.holdsNothing(ctx, c.New) {
			continue
		}
		if suspects[c.New.Sum] = c.Path; len(suspects) == maxComparedEmbargoed {
			if err := p.refuseStaged(ctx, found, suspects); err != nil {
				return err
			}
			clear(suspects)
		}
	}
	return p.refuseStaged(ctx, found, suspects)
}

// maxEmptyStream is more than any compressor makes of an empty file, with its name.
const maxEmptyStream = 256

// holdsNothing reports whether a file is an empty one, compressed. Every suite's unused indexes are, so it discloses nothing.
func (p *publication) holdsNothing(ctx context.Context, file manifest.Entry) bool {
	if file.Size > maxEmptyStream {
		return false
	}
	stored, err := p.replica.store.Get(ctx, file.Sum)
	if err != nil {
		return false
	}
	return decompress.IsEmpty(stored.Plain)
}

func (p *publication) allowsStaged(path string) bool {
	return p.Intent != nil && slices.ContainsFunc(p.Intent.AllowStaged, func(allowed control.Path) bool { return manifest.Within(path, string(allowed)) })
}

// refuseStaged names those of some files that a stage would land, and that this request doesn't land from it.
func (p *publication) refuseStaged(ctx context.Context, found state.Stage, suspects map[object.ID]string) error {
	staged, err := p.stagedAmong(ctx, found, suspects)
	if err != nil {
		return err
	}
	if err := p.dropOwnStaged(ctx, staged); err != nil {
		return err
	}
	if len(staged) == 0 {
		return nil
	}
	var listed strings.Builder
	for _, path := range slices.Sorted(maps.Values(staged))[:min(len(staged), maxNamedEmbargoed)] {
		fmt.Fprintf(&listed, "\n  %q", strings.TrimPrefix(path, string(p.Scope)+"/"))
	}
	if more := len(staged) - maxNamedEmbargoed; more > 0 {
		fmt.Fprintf(&listed, "\n  and %d more", more)
	}
	if p.Stage != "" && !control.IsWhenSpread(p.Stage) {
		return fail.As(fail.ErrConflict, "nothing was staged, because these files are under embargo in stage %s, and %s would disclose them; "+
			"leave them out with --exclude or --paths-from, or land that stage first, or give --allow-staged PATH, with release 0.7.0 or later:%s", found.Name, p.Stage, &listed)
	}
	return fail.As(fail.ErrConflict, "nothing was published, because these files are under embargo in stage %s; leave them out with --exclude or --paths-from, "+
		"or land them with --from-stage, or to publish them now give --allow-staged PATH, with release 0.7.0 or later:%s", found.Name, &listed)
}

// dropOwnStaged forgets the files that are already in the stage which this request lands or adds to. That discloses them anyway.
func (p *publication) dropOwnStaged(ctx context.Context, files map[object.ID]string) error {
	own := control.StageRevision{Name: p.Stage}
	if p.landing != nil {
		own = p.landing.StageRevision
	}
	if own.Name == "" || len(files) == 0 {
		return nil
	}
	found, release, err := p.replica.acquireStage(own)
	if p.landing == nil && errors.Is(err, fail.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	defer release()
	staged, err := p.stagedAmong(ctx, found, files)
	for sum := range staged {
		delete(files, sum)
	}
	return err
}

// stagedAmong leaves out the files that are taken down, which the rules refuse.
func (p *publication) stagedAmong(ctx context.Context, found state.Stage, files map[object.ID]string) (map[object.ID]string, error) {
	staged := map[object.ID]string{}
	if len(files) == 0 {
		return staged, nil
	}
	for c, err := range p.stageObjects().Changes(ctx, found) {
		if err != nil {
			return nil, err
		}
		ref, _ := c.New.Ref()
		if path, listed := files[c.New.Sum]; listed && commit.MayRead(p.grant, c) && !p.replica.store.Withdrawn(ref) {
			staged[c.New.Sum] = path
		}
	}
	return staged, nil
}

// checkSpreadWithin refuses to disclose a change on the word of a key that couldn't have made it.
func (g *stageGroup) checkSpreadWithin(a *addition) error {
	found := g.stages.Find(g.name)
	if !found.Spreading || len(found.SpreadWithin) == 0 {
		return nil
	}
	for c, err := range a.changes(a.ctx) {
		if err != nil {
			return err
		}
		if !commit.MayRead(control.Grant{Prefixes: found.SpreadWithin}, c) {
			return commit.Refusal{Err: fail.As(fail.ErrConflict, "nothing was staged: %q would be public at once, since a key that is held to %q has spread this stage; "+
				`use another stage, or to disclose it run "slipway stage spread %s" first`, c.Path, found.SpreadWithin, g.name)}
		}
	}
	return nil
}
