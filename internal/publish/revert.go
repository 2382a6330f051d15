package publish

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
	"github.com/harborline/slipway/internal/read/session"
)

// A Reversal says what to undo, beneath the publisher's prefix.
type Reversal struct {
	Version uint64
	// Since undoes all that came after Version, instead of Version itself.
	Since bool
	// Amend, if set, runs in a copy of the result, and what it changes there is published too.
	Amend Command
	// AmendText is how the user gave Amend. A retry has the same.
	AmendText string
	// AmendIn is the one folder to copy for Amend, relative to the prefix.
	AmendIn string

	overwrite bool // as the request had it at first
	ofID      bool // Version is what a job made, so to ask again is only to run that job again
}

// Revert undoes changes in a new version.
func (p *Publisher) Revert(ctx context.Context, r Reversal) error {
	if !r.Since && !p.Request.AllowUndo {
		if err := p.refuseRevertingOthers(r.Version); err != nil {
			return err
		}
	}
	return p.revert(ctx, r)
}

func (p *Publisher) revert(ctx context.Context, r Reversal) error {
	p.Exclude = nil // a revert undoes whatever was published
	r.overwrite = p.Request.Overwrite
	p.reversal = &r
	p.revertKey = strconv.FormatUint(r.Version, 10)
	p.Request.Undoes = "of " + p.revertKey
	if r.Since {
		p.Request.Undoes = "to " + p.revertKey
	}
	prefix := ""
	if p.Prefix != nil {
		prefix = *p.Prefix
	}
	p.Request.UndoesIn, p.Request.Amended = control.Path(prefix), control.Path(r.AmendText)
	if r.AmendIn != "" {
		p.Request.Amended += control.Path("\x00" + r.AmendIn)
	}
	if r.Since || prefix != "" {
		p.revertKey += fmt.Sprintf(" %v %q", r.Since, prefix)
	}
	p.Request.AllowUndo = p.Request.AllowUndo || (!r.ofID && p.revertedBefore())
	box, err := p.newReceiptOutbox()
	if err != nil {
		return err
	}
	defer box.unlock()

	undo := &undoPlanner{Publisher: p, Reversal: r, prefix: prefix}
	if r.Since || r.Amend != nil {
		p.Request.Overwrite = false // at the origin, a conflict is a publish that came meanwhile and went unseen
		return p.run(ctx, source{compare: undo.compare}, box)
	}
	plain := source{compare: undo.compare}
	if prefix == "" {
		plain = source{read: func(_ context.Context, d *draft) error {
			d.request.Revert = r.Version // the origin works out the changes
			return nil
		}}
	}
	overwriting := &undoPlanner{Publisher: p, Reversal: r, prefix: prefix, checkRest: true}
	return p.overwriteSafely(ctx, plain, source{compare: overwriting.compare}, box)
}

// An undoPlanner works out a revert's changes on the publisher's side.
type undoPlanner struct {
	*Publisher
	Reversal
	prefix string
	// checkRest refuses to restore part of a set whose other files have gone or changed.
	checkRest bool
}

func (u *undoPlanner) compare(ctx context.Context, d *draft, ticket control.Ticket) error {
	named, err := u.Reader.At(ctx, u.Version)
	if err != nil {
		return err
	}
	defer named.Close()
	head, err := u.Reader.At(ctx, ticket.Version)
	if err != nil {
		return err
	}
	defer head.Close()

	from := head.Root().Tree
	to := named.Root()
	if !u.Since {
		from = named.Root().Tree
		if to, err = parentRoot(ctx, named); err != nil {
			return err
		}
	}
	if u.Since { // a publish that lands meanwhile would stay in the result
		folder, err := head.Tree().Folder(ctx, u.prefix)
		if err != nil {
			return err
		}
		d.request.Expect = &folder
	}
	if u.Since || u.Amend != nil {
		d.request.Base = ticket.Version
	}
	d.request.Restores = to.Version
	reverse, err := u.reverse(ctx, named, from, to.Tree, ticket.Prefixes)
	if err != nil {
		return err
	}
	defer reverse.Close()
	if reverse.Empty() {
		if err := u.checkPrefix(ctx, head.Tree(), named.Tree(), manifest.Tree{Nodes: named.Tree().Nodes, Root: to.Tree}); err != nil {
			return err
		}
	}
	if u.checkRest {
		if err := u.refuseMixture(ctx, named, head, reverse); err != nil {
			return err
		}
	}
	if u.Amend != nil {
		return u.amend(ctx, head, reverse, d)
	}
	return addAll(d.edits, "", reverse.Changes(""))
}

// checkPrefix refuses a mistyped prefix, under which a revert would succeed and undo nothing.
func (u *undoPlanner) checkPrefix(ctx context.Context, trees ...manifest.Tree) error {
	for _, tree := range trees {
		e, err := tree.Find(ctx, u.prefix)
		if err != nil {
			return err
		}
		if e.Kind != manifest.Absent {
			return nil
		}
	}
	return fail.As(fail.ErrNotFound, "nothing was published: neither the head nor the versions to be compared have a folder %q", u.prefix)
}

// reverse returns the changes between two trees, but leaves in place the folders
// above a publisher's prefixes, which it may make and may not remove.
func (u *undoPlanner) reverse(ctx context.Context, s *session.Session, from, to object.ID, granted []control.Path) (*workcopy.Edits, error) {
	all := workcopy.NewEdits(u.StateDir)
	defer all.Close()
	if err := u.diff(ctx, s, from, to, all); err != nil {
		return nil, err
	}
	reverse := workcopy.NewEdits(u.StateDir)
	for c, err := range all.Changes("") {
		path := manifest.Join(u.prefix, c.Path)
		within := slices.ContainsFunc(granted, func(prefix control.Path) bool { return manifest.Within(path, string(prefix)) })
		above := slices.ContainsFunc(granted, func(prefix control.Path) bool { return manifest.Within(string(prefix), path) })
		stays := c.Old.Kind == manifest.Dir && c.New.Kind == manifest.Absent && above && !within
		if err == nil && !stays {
			err = reverse.Add(c)
		}
		if err != nil {
			reverse.Close()
			return nil, err
		}
	}
	return reverse, nil
}

// diff adds the changes between two trees that lie beneath the prefix.
func (p *Publisher) diff(ctx context.Context, s workcopy.Version, from, to object.ID, into *workcopy.Edits) error {
	prefix := string(p.Request.Scope)
	var folders [2]object.ID
	for i, root := range []object.ID{from, to} {
		entry, err := manifest.Tree{Nodes: s.Tree().Nodes, Root: root}.Find(ctx, prefix)
		if err != nil {
			return err
		}
		if err := refuseSymlinkAbove(ctx, manifest.Tree{Nodes: s.Tree().Nodes, Root: root}, prefix); err != nil {
			return err
		}
		if entry.Kind != manifest.Dir && entry.Kind != manifest.Absent {
			return fail.As(fail.ErrUsage, "the prefix %q is a %s, not a folder", prefix, entry.Kind)
		}
		folders[i] = entry.Tree
	}
	return addAll(into, "", s.DiffTrees(ctx, folders[0], folders[1]))
}

func refuseSymlinkAbove(ctx context.Context, tree manifest.Tree, name string) error {
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		e, err := tree.Find(ctx, dir)
		if err != nil {
			return err
		}
		if e.Kind == manifest.Symlink {
			return fail.As(fail.ErrUsage, "%q leads through %q, which is a symlink to %q; give the real path", name, dir, e.Target)
		}
	}
	return nil
}

func (u *undoPlanner) refuseMixture(ctx context.Context, undone, head *session.Session, reverse *workcopy.Edits) error {
	later := workcopy.NewEdits(u.StateDir)
	defer later.Close()
	if err := u.diff(ctx, undone, undone.Root().Tree, head.Root().Tree, later); err != nil {
		return err
	}
	return workcopy.Refuse(later.Without(reverse), takesAway,
		"nothing was published, because what --overwrite would restore may name these paths, which later versions deleted or changed; "+
			"undo those too with --to, or regenerate the indexes with --run")
}

// parentRoot returns the root of the version before a session's, which is zero for the first.
func parentRoot(ctx context.Context, s *session.Session) (none trust.SignedRoot, _ error) {
	child := s.Root()
	if child.Parent.IsZero() {
		return none, nil
	}
	for root, err := range s.History(ctx) {
		if err != nil {
			return root, err
		}
		if root.ID() == child.Parent {
			return root, nil
		}
		if root.Version < child.Version {
			break
		}
	}
	return none, fail.As(fail.ErrExpired, "version %d can't be reverted: the one before it has expired", child.Version)
}
