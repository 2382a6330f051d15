package origin

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/spool"
	"github.com/harborline/slipway/internal/protocol/control"
)

// The changes of a copy of over largeSort bytes, or about 10,000 files, take up to 100 MiB to sort. Beyond largeSortsAtOnce, of all publishers, they wait.
const (
	largeSort        = 2 << 20
	largeSortsAtOnce = 2
)

// expandCopies adds the changes that the request's copies and moves stand for. The
// version that they come from is kept until the publish ends, even if it expires.
func (p *publication) expandCopies(ctx context.Context) error {
	p.uploaded = p.changes
	if p.Intent == nil || p.Intent.Copies == nil {
		return nil
	}
	if p.KeepTimes || p.Sync {
		return fail.As(fail.ErrUsage, "a request with copies can neither sync nor keep times")
	}
	if err := p.checkCopiesWithinGrant(); err != nil {
		return err
	}
	defer p.activity.begin()()
	if err := p.gateway.confirm(ctx); err != nil {
		return err
	}
	root, err := p.acquire(ctx, cmp.Or(p.Intent.Copies.Version, p.Base, p.replica.head().Version))
	if err != nil {
		return fmt.Errorf("nothing can be copied: %w", err)
	}
	p.copiedFrom = root.Tree
	sorter := &chargedSorter{Sorter: spill.New(p.spoolDir), charge: p.chargeSpool, ctx: ctx, large: p.leader.largeSorts}
	from := manifest.Tree{Nodes: p.replica.store.Nodes(), Root: root.Tree}
	if p.expansion, err = commit.Expand(ctx, from, p.Intent, sorter); err != nil {
		sorter.Close()
		return err
	}
	r, w := io.Pipe()
	p.onClose(func() { r.Close() })
	go func() {
		defer sorter.Close()
		w.CloseWithError(control.WriteChanges(w, p.expansion.Merge(p.uploaded(ctx))))
	}()
	return p.spoolChanges(r)
}

// checkCopiesWithinGrant refuses, before any work, a copy that can bring nothing into the publisher's folders.
func (p *publication) checkCopiesWithinGrant() error {
	for c, err := range p.Intent.Copies.All() {
		if err != nil {
			return err
		}
		if !commit.MayRead(p.grant, manifest.Change{Path: c.Dest, New: manifest.Entry{Kind: manifest.Dir}}) {
			return fail.As(control.ErrDenied, "publisher %q may not change %q: it is held to %q", p.grant.Name, c.Dest, p.grant.Prefixes)
		}
	}
	return nil
}

// A chargedSorter is a sorter whose data counts against the publisher's disk quota, since a short request can
// copy any amount.
type chargedSorter struct {
	*spill.Sorter
	charge        func(bytes int) error
	size, charged int64

	ctx     context.Context
	large   *semaphore.Weighted
	isLarge bool // it has a place there
}

func (s *chargedSorter) Close() {
	s.Sorter.Close()
	if s.isLarge {
		s.large.Release(1)
	}
}

func (s *chargedSorter) Add(key, value []byte) error {
	s.size += int64(len(key) + len(value))
	if s.size > spool.MaxBytes {
		return fail.As(fail.ErrUsage, "nothing was published: the copies come to more changes than one publish may have")
	}
	if s.size > largeSort && !s.isLarge {
		if err := s.large.Acquire(s.ctx, 1); err != nil {
			return err
		}
		s.isLarge = true
	}
	if due := s.size - s.charged; due > spool.MaxInMemory {
		s.charged = s.size
		if err := s.charge(int(due)); err != nil {
			return err
		}
	}
	return s.Sorter.Add(key, value)
}
