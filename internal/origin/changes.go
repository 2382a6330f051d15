package origin

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/spool"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

type changeSeq = iter.Seq2[manifest.Change, error]

// openChanges finds the request's changes and its base.
func (p *publication) openChanges(ctx context.Context, body io.Reader) error {
	if p.Revert != 0 {
		p.draft.judge = p.newJudge(nil)
		return cmp.Or(p.takeSharedName(ctx), p.openRevert(ctx))
	}
	// A mirror may have kept it for longer, but the origin needs its content.
	restored, err := p.acquire(ctx, p.Restores)
	if err != nil {
		return fmt.Errorf("nothing can be restored: %w", err)
	}
	var base *object.ID
	if p.Base != 0 {
		root, err := p.acquire(ctx, p.Base)
		if err != nil {
			return fmt.Errorf("base: %w", err)
		}
		base = &root.Tree
	}
	if err := p.receiveChanges(ctx, body); err != nil {
		return err
	}
	if err := p.takeSharedName(ctx); err != nil {
		return err
	}
	if p.FromStage.Name != "" { // whose rehearsal needs the intent
		if err := p.openLanding(ctx); err != nil {
			return err
		}
	}
	if err := p.expandCopies(ctx); err != nil {
		return err
	}
	if err := cmp.Or(p.checkFolderBytes(ctx), p.noteUnproven(ctx)); err != nil {
		return err
	}
	p.draft.judge = p.newJudge(base)
	if p.Restores != 0 {
		p.draft.judge.RestoredTree = &restored.Tree
	}
	return p.checkEmbargo(ctx)
}

// receiveChanges reads the request's intent, and starts to take in its changes.
func (p *publication) receiveChanges(ctx context.Context, body io.Reader) error {
	if err := p.ReadIntent(body); err != nil {
		return err
	}
	if err := p.spoolChanges(body); err != nil {
		return err
	}
	if p.Folding != nil {
		return p.unfold(ctx)
	}
	return nil
}

func (p *publication) chargeSpool(bytes int) error {
	p.replica.leases.Charge(p.upload, bytes)
	return p.replica.leases.CheckQuota(p.upload)
}

// spoolChanges makes a stream the request's changes.
func (p *publication) spoolChanges(stream io.Reader) error {
	kept, err := spool.Open(p.spoolDir, stream, p.chargeSpool)
	if err != nil {
		return fmt.Errorf("receive changes: %w", err)
	}
	p.onClose(kept.Close)
	p.changes = func(ctx context.Context) changeSeq {
		return control.Stream(bufio.NewReaderSize(kept.NewReader(ctx), 64<<10), manifest.ReadChange)
	}
	return nil
}

// openRevert takes as its changes the difference from the reverted version to the one before.
func (p *publication) openRevert(ctx context.Context) error {
	undone, err := p.acquire(ctx, p.Revert)
	if err != nil {
		return err
	}
	var before trust.SignedRoot
	if !undone.Parent.IsZero() {
		roots := view(p.replica, (*state.State).Roots)
		i := slices.IndexFunc(roots, func(r trust.SignedRoot) bool { return r.Version == undone.Version }) - 1
		if i < 0 || roots[i].ID() != undone.Parent {
			return fail.As(fail.ErrExpired, "version %d can't be reverted: the one before it has expired", undone.Version)
		}
		before, err = p.acquire(ctx, roots[i].Version)
		if err != nil {
			return err
		}
	}
	p.draft.judge.RestoredTree = &before.Tree
	p.changes = func(ctx context.Context) changeSeq {
		return commit.Undo(ctx, p.replica.store.Nodes(), p.grant, undone.Tree, before.Tree)
	}
	return nil
}

// acquire keeps a version until the publish ends. Version 0 is the empty tree.
func (p *publication) acquire(ctx context.Context, version uint64) (trust.SignedRoot, error) {
	if version == 0 {
		return trust.SignedRoot{}, nil
	}
	if version > p.replica.head().Version {
		if err := p.gateway.confirm(ctx); err != nil {
			return trust.SignedRoot{}, err
		}
	}
	_ = p.replica.reconcile() // Acquire says what it lacks
	root, release, err := p.replica.store.Acquire(version)
	switch {
	case err == nil:
		p.onClose(release)
	case version > p.replica.head().Version:
		err = fail.As(fail.ErrNotFound, "there is no version %d", version)
	case p.replica.behind() == nil:
		err = fail.As(fail.ErrExpired, "version %d has expired", version)
	}
	return root, err
}

// whileGranted ends the changes with a refusal once the publisher's key is revoked. The log
// would refuse them anyway, but only after the work of judging them.
func (p *publication) whileGranted(changes func(context.Context) changeSeq) func(context.Context) changeSeq {
	return func(ctx context.Context) changeSeq {
		return func(yield func(manifest.Change, error) bool) {
			for c, err := range changes(ctx) {
				if err == nil {
					_, err = p.replica.authorize(p.by, control.MayAdd)
				}
				if !yield(c, err) || err != nil {
					return
				}
			}
		}
	}
}

// checkFiles checks that the publisher has the content of some of its changes, and that their hashes are right.
func (p *publication) checkFiles(ctx context.Context, changes changeSeq) error {
	if p.Stage != "" {
		p.replicator.Priority.Yield(ctx)
	}
	return p.checker.CheckFiles(ctx, p.possession.For(p.grant, p.upload).Only(ctx, changes))
}
