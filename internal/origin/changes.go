package origin

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// maxChangeBytes bounds one publish's change stream, which is spooled to disk.
// It is room for 20 million changes with paths of 600 bytes.
const maxChangeBytes = 16 << 30

const spoolAbove = 256 << 10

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
	spool, size, err := p.spool(body)
	if err != nil {
		return fmt.Errorf("receive changes: %w", err)
	}
	p.changes = func(context.Context) changeSeq {
		return control.Stream(bufio.NewReaderSize(io.NewSectionReader(spool, 0, size), 64<<10), manifest.ReadChange)
	}
	return nil
}

// spool keeps the changes, to be read more than once. A few stay in memory, so
// that a publish which only deletes gets a hearing on a full disk.
func (p *publication) spool(body io.Reader) (_ io.ReaderAt, size int64, err error) {
	start, err := io.ReadAll(io.LimitReader(body, spoolAbove))
	if err != nil || len(start) < spoolAbove {
		return bytes.NewReader(start), int64(len(start)), err
	}
	file, err := os.CreateTemp(p.node.dir, "spool-*")
	if err != nil {
		return nil, 0, err
	}
	p.onClose(func() { file.Close() })
	if err := os.Remove(file.Name()); err != nil { // so that a crash leaves nothing
		return nil, 0, err
	}
	size, err = io.Copy(file, http.MaxBytesReader(nil, io.NopCloser(io.MultiReader(bytes.NewReader(start), body)), maxChangeBytes))
	return file, size, err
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
