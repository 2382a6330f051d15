package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
)

// Problem is an object that a ref needs and cannot have, or a
// file that the node needs.
type Problem struct {
	Version uint64    `json:"version,omitempty"` // the first to need it there
	Ref     string    `json:"pin,omitempty"`     // or the ref of any other kind
	Object  object.ID `json:"object,omitzero"`
	File    string    `json:"file,omitempty"` // within the data folder
	Fault   string    `json:"fault"`          // "missing", "damaged", "malformed" or "wrong size"
}

func (p Problem) String() string {
	switch {
	case p.File != "":
		return fmt.Sprintf("%s: %s", p.File, p.Fault)
	case p.Ref != "":
		return fmt.Sprintf("%s: object %s: %s", p.Ref, p.Object, p.Fault)
	}
	return fmt.Sprintf("version %d: object %s: %s", p.Version, p.Object, p.Fault)
}

// Verify hashes every stored object, and then checks that each ref
// has all of its own, taking no seal on trust. It reports problems one at a time
// and fails with [fail.ErrCorrupt] if there were any. A damaged index is rebuilt.
func (sc *scrubber) Verify(ctx context.Context, report func(Problem)) error {
	if err := sc.MendIndex(ctx); err != nil {
		return err
	}
	if err := sc.hashPacks(ctx); err != nil {
		return err
	}
	if !sc.catalog.Stored() && sc.entries.packs.objects.Load() > 0 {
		report(Problem{File: DirName + "/" + catalog.FileName, Fault: "missing"})
		return fail.As(fail.ErrCorrupt, "the store has objects, but has lost the list of its versions")
	}
	v := verifier{scrubber: sc, report: report}
	var checked object.ID // a tree that was walked to its end
	for _, ref := range oldestFirst(sc.refs.All()) {
		release, ok := sc.refs.Acquire(ref)
		if !ok {
			continue // it has ended meanwhile
		}
		defer release()
		complete, err := v.checkTree(ctx, problemIn(ref), checked, ref.Tree)
		if err != nil {
			return fmt.Errorf("verify %s: %w", ref, err)
		}
		if complete && ref.Kind == refs.Version { // which most other trees differ little from
			checked = ref.Tree
		}
	}
	if v.problems > 0 {
		return fail.As(fail.ErrCorrupt, "the store has missing or damaged objects: %d found", v.problems)
	}
	return nil
}

// MendIndex reads the whole index, and rebuilds it if it is damaged. It is for a store that runs no [Store.Maintain].
func (sc *scrubber) MendIndex(ctx context.Context) error {
	if err := sc.checkIndex(ctx); err != nil && !sc.index.Damaged() {
		return err
	}
	return sc.recoverer.rebuildIfDamaged()
}

// oldestFirst reverses the refs of each kind, so that a problem is put down to the first that has it.
func oldestFirst(all []refs.Ref) []refs.Ref {
	slices.Reverse(all)
	slices.SortStableFunc(all, func(a, b refs.Ref) int { return cmp.Compare(b.Kind.Priority(), a.Kind.Priority()) })
	return all
}

func problemIn(ref refs.Ref) Problem {
	if ref.Kind == refs.Version {
		return Problem{Version: ref.Number()}
	}
	return Problem{Ref: ref.String()}
}

// hashPacks reads the packs in order, which a disk does far faster than trees.
func (sc *scrubber) hashPacks(ctx context.Context) error {
	packs := slices.Clone(sc.entries.packs.all())
	var g errgroup.Group
	g.SetLimit(parallelism())
	for i, p := range packs {
		g.Go(func() error {
			if sc.isSound(p, func(pack.Item) error { return ctx.Err() }) {
				packs[i] = nil
			}
			return nil
		})
	}
	_ = g.Wait() // none fails
	return sc.inspectUnsound(ctx, slices.DeleteFunc(packs, func(p *packFile) bool { return p == nil }))
}

type verifier struct {
	scrubber *scrubber
	mu       sync.Mutex
	report   func(Problem)
	problems int
}

// checkTree checks the part of tree that differs from an already checked one. in names it in problems.
// The walk ends early at a node that cannot be read.
func (v *verifier) checkTree(ctx context.Context, in Problem, checked, tree object.ID) (complete bool, err error) {
	var g errgroup.Group
	g.SetLimit(parallelism())
	before := v.problems
	var stopped error
	for id, err := range manifest.NewNodes(ctx, v.scrubber.reader.NodesLessWithdrawn(), checked, tree) {
		stopped = err
		if err != nil {
			break
		}
		g.Go(func() error { return v.checkNode(ctx, in, id) })
	}
	if err := errors.Join(g.Wait(), ctx.Err()); err != nil {
		return stopped == nil, err
	}
	if v.problems > before {
		return stopped == nil, nil
	}
	return stopped == nil, stopped
}

// checkNode checks a node and the blobs that it points to.
func (v *verifier) checkNode(ctx context.Context, in Problem, id object.ID) error {
	found, err := v.scrubber.index.Get(id)
	if err != nil {
		return err
	}
	if v.absent(in, found.Item) {
		return nil
	}
	node, err := v.scrubber.reader.nodes.Load(ctx, id)
	if errors.Is(err, fail.ErrCorrupt) {
		v.found(in, id, "malformed")
		return nil
	}
	if err != nil {
		return err
	}
	children, err := v.scrubber.reader.children(node)
	for _, c := range children {
		if !c.ref.Node && !v.absent(in, c.Item) && uint64(c.Size) != c.ref.Size {
			v.found(in, c.ID, "wrong size")
		}
	}
	return err
}

func (v *verifier) absent(in Problem, item index.Item) bool {
	switch {
	case !item.Exists():
		v.found(in, item.ID, "missing")
	case item.Damaged:
		v.found(in, item.ID, "damaged")
	}
	return !readable(item.Entry)
}

func (v *verifier) found(p Problem, id object.ID, fault string) {
	p.Object = id
	p.Fault = fault
	v.mu.Lock()
	defer v.mu.Unlock()
	v.problems++
	v.report(p)
}

// Exists reports whether dir holds a store, without creating one.
func Exists(dir string) bool {
	info, err := os.Stat(filepath.Join(dir, packDirName))
	return err == nil && info.IsDir()
}
