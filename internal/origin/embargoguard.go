package origin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/decompress"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// maxNamedEmbargoed is how many paths a refusal names, and maxComparedEmbargoed how many files one reading of a stage looks for.
const (
	maxNamedEmbargoed    = 20
	maxComparedEmbargoed = 100_000
)

// An embargoGuard finds the files that only embargoes hold.
// It heeds only the staged paths that its grant may read, or a refusal would confirm a guess.
type embargoGuard struct {
	*publishService
	grant   control.Grant
	allowed []control.Path        // as in [control.Intent.AllowStaged]
	except  string                // a stage that doesn't count as an embargo
	landing control.StageRevision // whose files are disclosed anyway
}

// pathsBySum has one path for each of some files' SHA-256.
type pathsBySum map[object.ID]string

// embargoed are some files that a stage holds.
type embargoed struct {
	stage string
	files pathsBySum
}

// embargoSums say which files each embargo may have, by its name.
type embargoSums map[string]*sumSet

func (all embargoSums) holding(file manifest.Entry) (stages []string) {
	for name, sums := range all {
		if sums.has(file.Sum) {
			stages = append(stages, name)
		}
	}
	return stages
}

func (g embargoGuard) allows(path string) bool {
	return slices.ContainsFunc(g.allowed, func(allowed control.Path) bool { return manifest.Within(path, string(allowed)) })
}

// embargoes returns the names of those that count.
func (g embargoGuard) embargoes() []string {
	stages := g.replica.stages()
	return slices.DeleteFunc(g.unspread(), func(name string) bool { return !isEmbargo(stages, name) })
}

// unspread returns the names of the other stages whose files are still private.
func (g embargoGuard) unspread() (names []string) {
	for _, found := range g.replica.stages().Open {
		if !found.Spreading {
			names = append(names, found.Name)
		}
	}
	g.stagedSums.keepOnly(names)
	return slices.DeleteFunc(names, func(name string) bool { return name == g.except })
}

func (g embargoGuard) sums(ctx context.Context, stages []string) (embargoSums, error) {
	all := embargoSums{}
	for _, name := range stages {
		err := g.read(control.StageRevision{Name: name}, func(found state.Stage) (err error) {
			all[name], err = g.stagedSums.of(ctx, g.stageObjects(), found)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// read calls use with a stage whose tree is kept meanwhile, unless it has ended.
func (g embargoGuard) read(at control.StageRevision, use func(state.Stage) error) error {
	found, release, err := g.replica.acquireStage(at)
	if errors.Is(err, fail.ErrNotFound) {
		return nil
	}
	if err == nil {
		defer release()
		err = use(found)
	}
	if retry, unread := errors.AsType[*control.RetryError](err); unread {
		return &control.RetryError{Reason: fmt.Sprintf("stage %s can't be read, so this could end its embargo (if that lasts, drop it or give --allow-staged .): %s", at.Name, retry.Reason)}
	}
	return err
}

// find returns some of the files that changes bring and that only embargoes hold, or nil if there are none.
func (g embargoGuard) find(ctx context.Context, changes changeSeq) (*embargoed, error) {
	if len(g.embargoes()) == 0 {
		return nil, nil
	}
	defer g.activity.begin()()
	var sums embargoSums
	suspects, holders := pathsBySum{}, map[string]bool{}
	for c, err := range changes {
		if err != nil {
			return nil, err
		}
		if c.New.Kind != manifest.File || g.allows(c.Path) {
			continue
		}
		if sums == nil {
			if sums, err = g.sums(ctx, g.embargoes()); err != nil {
				return nil, err
			}
		}
		stages := sums.holding(c.New)
		if len(stages) == 0 || g.isNoSecret(ctx, c.New) {
			continue
		}
		for _, name := range stages {
			holders[name] = true
		}
		if suspects[c.New.Sum] = c.Path; len(suspects) == maxComparedEmbargoed {
			if held, err := g.confirm(ctx, holders, suspects); held != nil || err != nil {
				return held, err
			}
			clear(suspects)
			clear(holders)
		}
	}
	return g.confirm(ctx, holders, suspects)
}

// maxEmptyStream is more than any compressor makes of an empty file, with its name.
const maxEmptyStream = 256

// isNoSecret reports whether a file is public, or is an empty one that was compressed, as every suite's unused indexes are.
func (g embargoGuard) isNoSecret(ctx context.Context, file manifest.Entry) bool {
	if ref, _ := file.Ref(); g.replica.store.IsPublic(ref.ID) {
		return true
	}
	if file.Size > maxEmptyStream {
		return false
	}
	stored, err := g.replica.store.Get(ctx, file.Sum)
	return err == nil && decompress.IsEmpty(stored.Plain)
}

// confirm reads the stages that may hold some files, since their sums also have those that were replaced or taken out.
func (g embargoGuard) confirm(ctx context.Context, holders map[string]bool, suspects pathsBySum) (*embargoed, error) {
	for _, name := range slices.Sorted(maps.Keys(holders)) {
		held, err := g.among(ctx, control.StageRevision{Name: name}, g.stageObjects().Changes, suspects)
		if err == nil {
			err = g.dropDisclosed(ctx, held)
		}
		if err != nil {
			return nil, err
		}
		if len(held) > 0 {
			return &embargoed{name, held}, nil
		}
	}
	return nil, nil
}

// dropDisclosed forgets the files that the landing brings, or that an open stage has and did not borrow.
func (g embargoGuard) dropDisclosed(ctx context.Context, files pathsBySum) error {
	drop := func(at control.StageRevision, list stageLister) error {
		disclosed, err := g.among(ctx, at, list, files)
		for sum := range disclosed {
			delete(files, sum)
		}
		return err
	}
	stages := g.replica.stages()
	for _, found := range stages.Open {
		if !stages.IsOpenName(found.Name) {
			continue
		}
		if err := drop(control.StageRevision{Name: found.Name}, g.stageObjects().OwnFiles); err != nil {
			return err
		}
	}
	if g.landing.Name == "" {
		return nil
	}
	return drop(g.landing, g.stageObjects().Changes)
}

type stageLister func(context.Context, state.Stage) commit.Changes

// among returns those of some files that a stage lists. It leaves out the ones that are taken down, which the rules refuse.
func (g embargoGuard) among(ctx context.Context, at control.StageRevision, list stageLister, files pathsBySum) (pathsBySum, error) {
	staged := pathsBySum{}
	if len(files) == 0 {
		return staged, nil
	}
	return staged, g.read(at, func(found state.Stage) error {
		for c, err := range list(ctx, found) {
			if err != nil {
				return err
			}
			ref, _ := c.New.Ref()
			if path, listed := files[c.New.Sum]; listed && commit.MayRead(g.grant, c) && !g.replica.store.Withdrawn(ref) {
				staged[c.New.Sum] = path
			}
		}
		return nil
	})
}

// orOpen is the last way on that a refusal gives.
func (e *embargoed) orOpen() string {
	return fmt.Sprintf(`; if %s never holds a secret, run "slipway stage open %[1]s" once`, e.stage)
}

// list names the first of the files, each on a new line and relative to a folder.
func (e *embargoed) list(folder string) string {
	var listed strings.Builder
	for _, path := range slices.Sorted(maps.Values(e.files))[:min(len(e.files), maxNamedEmbargoed)] {
		fmt.Fprintf(&listed, "\n  %q", strings.TrimPrefix(path, folder+"/"))
	}
	if more := len(e.files) - maxNamedEmbargoed; more > 0 {
		fmt.Fprintf(&listed, "\n  and %d more", more)
	}
	return listed.String()
}
