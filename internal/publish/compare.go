package publish

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
	"github.com/harborline/slipway/internal/read/session"
)

// This file has the tools of a [source]'s compare step.

var errUnconfirmed = errors.New("the head has not been confirmed")

// compare runs that step. Most have no need of the head, which spares the leader a round trip to its
// quorum. One that would read it, or refuse, is run again with a confirmed one.
func (p *Publisher) compare(ctx context.Context, from source, d *draft, ticket control.Ticket) error {
	if from.compare == nil || ticket.NameUsed {
		return nil
	}
	p.unconfirmed = ticket.Unconfirmed
	err := from.compare(ctx, d, ticket)
	p.unconfirmed = false
	if err == nil || !ticket.Unconfirmed {
		return err
	}
	if ticket, err = p.confirm(ctx, ticket); err != nil {
		return err
	}
	return p.compare(ctx, from, d, ticket)
}

// confirm returns a ticket for the same request, with a head that a quorum has confirmed.
func (p *Publisher) confirm(ctx context.Context, ticket control.Ticket) (control.Ticket, error) {
	if !ticket.Unconfirmed {
		return ticket, nil
	}
	confirmed, err := p.Origin.BeginNamed(ctx, p.Request.Name)
	confirmed.ID = ticket.ID
	confirmed.Unconfirmed = false
	return confirmed, err
}

// open reads the version that a source compares with.
func (p *Publisher) open(ctx context.Context, version uint64) (*session.Session, error) {
	if p.unconfirmed {
		return nil, errUnconfirmed
	}
	return p.Reader.At(ctx, version)
}

// withScope calls use with a version's folder for the prefix. Version 0 is empty.
func (p *Publisher) withScope(ctx context.Context, version uint64, use func(manifest.Tree) error) error {
	return p.withFolder(ctx, version, string(p.Request.Scope), use)
}

func (p *Publisher) withFolder(ctx context.Context, version uint64, path string, use func(manifest.Tree) error) error {
	if version == 0 {
		return use(manifest.Tree{})
	}
	s, err := p.open(ctx, version)
	if err != nil {
		return err
	}
	defer s.Close()
	top, err := s.Tree().Folder(ctx, path)
	if err != nil {
		return err
	}
	return use(manifest.Tree{Nodes: s, Root: top})
}

// drift returns the changes from a copy's record to a version.
func (p *Publisher) drift(ctx context.Context, wc *workcopy.Copy, version uint64) (*workcopy.Drift, error) {
	if version == 0 {
		return &workcopy.Drift{Edits: wc.NewEdits()}, nil
	}
	head, err := p.open(ctx, version)
	if err != nil {
		return nil, err
	}
	defer head.Close()
	return wc.Drift(ctx, head, p.Exclude)
}

// addAll adds changes whose paths are relative to dir.
func addAll(into *workcopy.Edits, dir string, all changes) error {
	for c, err := range all {
		if err != nil {
			return err
		}
		c.Path = manifest.Join(dir, c.Path)
		if err := into.Add(c); err != nil {
			return err
		}
	}
	return nil
}

// Each node that a lookup lacks costs a round trip. Neighbours share theirs, so
// a goroutine takes a run of them.
const (
	lookupsAtOnce = 32
	lookupWindow  = 4096
)

// lookUpAll visits each change in turn, with what the tree holds at its path.
func lookUpAll(ctx context.Context, tree manifest.Tree, all changes, visit func(c manifest.Change, held manifest.Entry) error) error {
	window := make([]manifest.Change, 0, lookupWindow)
	flush := func() error {
		found := slices.Clone(window)
		if err := lookUpOld(ctx, tree, found); err != nil {
			return err
		}
		for i, c := range window {
			if err := visit(c, found[i].Old); err != nil {
				return err
			}
		}
		window = window[:0]
		return nil
	}
	for c, err := range all {
		window = append(window, c)
		if err != nil {
			return err
		}
		if len(window) == lookupWindow {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}

func lookUpOld(ctx context.Context, tree manifest.Tree, changes []manifest.Change) error {
	lookups, ctx := errgroup.WithContext(ctx)
	for run := range slices.Chunk(changes, len(changes)/lookupsAtOnce+1) {
		lookups.Go(func() (err error) {
			for i := 0; i < len(run) && err == nil; i++ {
				run[i].Old, err = tree.Find(ctx, run[i].Path)
			}
			return err
		})
	}
	return lookups.Wait()
}
