package origin

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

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
	spool, err := openSpool(p.node.dir, body, func(bytes int) error {
		p.node.leases.receive(p.intake.upload, bytes)
		return p.node.checkShare(p.intake.upload)
	})
	if err != nil {
		return fmt.Errorf("receive changes: %w", err)
	}
	p.onClose(spool.close)
	p.changes = func(ctx context.Context) changeSeq {
		return control.Stream(bufio.NewReaderSize(&spoolReader{spool: spool, ctx: ctx}, 64<<10), manifest.ReadChange)
	}
	if p.Folding != nil {
		return p.unfold(ctx)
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
		return manifest.Diff(ctx, mending{p.node.store.Nodes()}, undone.Tree, before.Tree)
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
