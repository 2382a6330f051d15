package origin

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/trust"
)

// maxChangeBytes bounds one publish's change stream, which is spooled to disk.
// It is room for 20 million changes with paths of 600 bytes.
const maxChangeBytes = 16 << 30

// nodesAtOnce is how many new manifest nodes are stored and sealed while the next are built.
const nodesAtOnce = 8

type changeSeq = iter.Seq2[manifest.Change, error]

// open finds the request's changes and its base.
func (p *publication) open(ctx context.Context, body io.Reader) error {
	if p.Revert != 0 {
		return p.openRevert(ctx)
	}
	if p.Base != 0 {
		base, err := p.acquire(ctx, p.Base)
		if err != nil {
			return fmt.Errorf("base: %w", err)
		}
		p.base = &base.Tree
	}
	spool, err := os.CreateTemp(p.node.dir, "spool-*")
	if err != nil {
		return err
	}
	p.onClose(func() { spool.Close() })
	if err := os.Remove(spool.Name()); err != nil { // so that a crash leaves nothing
		return err
	}
	size, err := io.Copy(spool, http.MaxBytesReader(nil, io.NopCloser(body), maxChangeBytes))
	if err != nil {
		return fmt.Errorf("receive changes: %w", err)
	}
	p.changes = func(context.Context) changeSeq {
		return control.Stream(bufio.NewReaderSize(io.NewSectionReader(spool, 0, size), 64<<10), manifest.ReadChange)
	}
	return nil
}

func (p *publication) openRevert(ctx context.Context) error {
	undone, err := p.acquire(ctx, p.Revert)
	if err != nil {
		return err
	}
	var before trust.SignedRoot
	if !undone.Parent.IsZero() {
		roots := view(p.node.replica, (*state.State).Roots)
		i := slices.IndexFunc(roots, func(r trust.SignedRoot) bool { return r.Version == undone.Version }) - 1
		if i < 0 || roots[i].ID() != undone.Parent {
			return fail.As(fail.ErrExpired, "version %d can't be reverted: the one before it has expired", undone.Version)
		}
		if before, err = p.acquire(ctx, roots[i].Version); err != nil {
			return err
		}
	}
	p.changes = func(ctx context.Context) changeSeq {
		return manifest.Diff(ctx, p.node.store.Nodes(), undone.Tree, before.Tree)
	}
	return nil
}

// acquire keeps a version until the publish ends.
func (p *publication) acquire(ctx context.Context, version uint64) (trust.SignedRoot, error) {
	n := p.node
	if version > n.head().Version {
		if err := n.confirm(ctx); err != nil {
			return trust.SignedRoot{}, err
		}
	}
	_ = n.reconcile() // Acquire says what it lacks
	root, release, err := n.store.Acquire(version)
	switch {
	case err == nil:
		p.onClose(release)
	case version > n.head().Version:
		err = fail.As(fail.ErrNotFound, "there is no version %d", version)
	case n.behind() == nil:
		err = fail.As(fail.ErrExpired, "version %d has expired", version)
	}
	return root, err
}

// judge applies the changes to head, and returns the verdict for the log. Unless
// this is a dry run, the tree that it names is whole in the store.
func (p *publication) judge(ctx context.Context, head trust.SignedRoot) (state.Publish, error) {
	n := p.node
	defer n.busy()()
	verdict := state.Publish{ID: p.ID, Name: p.Name, Head: head.Version}
	tree := manifest.Tree{Nodes: n.store.Nodes(), Root: head.Tree}
	options := manifest.ApplyOptions{
		Stamp: state.NextStamp(head.Root, time.Now().Unix()), Base: p.base, Overwrite: p.Overwrite,
		Admit: func(c manifest.Change) error { return state.Permit(p.grant, c) },
	}
	storing, applying := errgroup.WithContext(ctx)
	storing.SetLimit(nodesAtOnce)
	if !p.DryRun {
		options.Put = func(node object.Object) error {
			storing.Go(func() error {
				err := n.store.Put(node.Compress())
				_ = n.store.Seal(applying, node.ID) // a head start: the root's seal is what counts
				return err
			})
			return nil
		}
	}
	result, err := tree.Apply(applying, p.permitted(applying), options)
	if err = cmp.Or(storing.Wait(), err); err == nil {
		err = p.guardDeletes(ctx, head.Root, result.Deleted)
	}
	if errors.Is(err, fail.ErrConflict) || errors.Is(err, control.ErrDenied) || errors.Is(err, control.ErrMassDelete) {
		refusal, _ := control.Describe(err)
		verdict.Refusal = &refusal
		return verdict, nil
	}
	if err != nil || result.Root.Tree == head.Tree {
		return verdict, err
	}
	verdict.Counts = state.Counts{result.Added, result.Changed, result.Deleted}
	verdict.Next = &state.Draft{
		Tree: result.Root.Tree, Size: result.Root.Size, Count: result.Root.Count,
		Stamp: options.Stamp, Retention: time.Duration(n.config.Retention), Message: p.Message,
	}
	if p.DryRun {
		return verdict, nil
	}
	err = n.store.Seal(ctx, result.Root.Tree)
	if _, missing := errors.AsType[*store.MissingError](err); missing {
		err = incomplete(err)
	}
	return verdict, err
}

// permitted yields the changes up to one that the publisher may not even ask
// for, so that it is told so whether or not the change conflicts.
func (p *publication) permitted(ctx context.Context) changeSeq {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range p.changes(ctx) {
			if err == nil {
				err = cmp.Or(ctx.Err(), state.Permit(p.grant, manifest.Change{Path: c.Path, New: c.New}))
			}
			if !yield(c, err) || err != nil {
				return
			}
		}
	}
}

// guardDeletes refuses a publish that deletes over half of what it covers. A
// revert names what it undoes, so it is no accident.
func (p *publication) guardDeletes(ctx context.Context, head trust.Root, deleted uint64) error {
	if deleted == 0 || p.AllowMassDelete || p.Revert != 0 {
		return nil
	}
	tree := manifest.Tree{Nodes: p.node.store.Nodes(), Root: head.Tree}
	var covered uint64
	for _, dir := range state.Covers(p.grant, p.Scope) {
		entry, err := tree.Lookup(ctx, string(dir))
		if _, absent := errors.AsType[*manifest.NoPathError](err); err != nil && !absent {
			return err
		}
		if dir == "" { // the top folder has no entry to hold its count
			entry.Count = head.Count
		}
		covered += entry.Count
	}
	if deleted > covered/2 {
		return fail.As(control.ErrMassDelete, "this would delete %d of the %d entries that it covers; if that is meant, add --allow-mass-delete", deleted, covered)
	}
	return nil
}
