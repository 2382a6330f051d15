package origin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A landing, a revert and a copy bring no content. Theirs may have lain unread for weeks, and a seal says only
// that it once arrived whole. So a majority reads it back before a version relies on it.

// readBackCall fails unless the node holds sound the files that a change brings.
const readBackCall control.Call[treeChange, control.None] = "/v1/peer/read-back"

type treeChange struct {
	From object.ID `json:"from,omitzero"`
	To   object.ID `json:"to,omitzero"`
}

// readBack fails unless this node holds sound the files that some changes bring. It passes over
// those that a grant doesn't cover or a takedown has erased, which the rules refuse.
func (r *replica) readBack(ctx context.Context, grant control.Grant, pace pace, changes func(context.Context) changeSeq) error {
	brings := func(c manifest.Change) bool {
		ref, hasContent := c.New.Ref()
		return c.New.Kind == manifest.File && hasContent && !r.store.Withdrawn(ref) && commit.MayRead(grant, c)
	}
	stored := filecheck.Uploaded{Store: r.store}
	files := func(yield func(manifest.Entry, error) bool) {
		for c, err := range changes(ctx) {
			if (err != nil || brings(c)) && !yield(c.New, err) {
				return
			}
		}
	}
	if err := stored.ReadFiles(ctx, files, pace.filesAtOnce()); err != nil {
		return err
	}
	if damaged, _ := r.store.Damaged(); len(damaged) == 0 {
		return nil
	}
	for c, err := range changes(ctx) {
		if err != nil {
			return err
		}
		if !brings(c) {
			continue
		}
		ids, err := stored.Objects(ctx, c.New)
		if err != nil || slices.ContainsFunc(ids, func(id object.ID) bool { return !r.store.Holds(id) }) {
			return cmp.Or(ctx.Err(), awaitRepair(fmt.Errorf("the file %q is damaged; if no other server has it, publish or stage it again", c.Path)))
		}
	}
	return nil
}

func (s *publishService) readBackChange(ctx context.Context, change treeChange) error {
	defer s.activity.begin()()
	return s.replica.readBack(ctx, control.Grant{}, flatOut, func(ctx context.Context) changeSeq {
		return manifest.Diff(ctx, commit.Retained(s.replica.store.Nodes()), change.From, change.To)
	})
}

// serveReadBack answers a [readBackCall].
func (s *publishService) serveReadBack(ctx context.Context, from control.Caller, change treeChange) (control.None, error) {
	defer s.activity.reportTo(from)()
	return control.None{}, s.readBackChange(ctx, change)
}

// reusesContent reports whether the request is a revert or has copies.
func (p *publication) reusesContent() bool {
	return p.Revert != 0 || p.Restores != 0 || p.expansion != nil
}

// readBackDraft needs the draft's tree on a majority.
func (p *publication) readBackDraft(ctx context.Context) error {
	// The version that the draft was built on may have expired on the followers during a slow upload.
	head, err := p.acquire(ctx, p.replica.head().Version)
	if err != nil {
		return err
	}
	change := treeChange{From: head.Tree, To: p.draft.tree()}
	return checkOnMajority(ctx, p, readBackCall, change, func() error { return p.readBackChange(ctx, change) })
}

// checkOnMajority fails unless a check of some files passes here, and its call passes on enough followers.
func checkOnMajority[In any](ctx context.Context, p *publication, call control.Call[In, control.None], asked In, here func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := p.members.Status().Members
	answers := make(chan bool, len(members))
	followers := 0
	for _, m := range members {
		if m.ID != p.members.Self && m.Voter && m.Reachable {
			followers++
			p.replicator.Go(func() {
				_, err := call.Do(ctx, p.replica.peers.Control(m.Member), asked)
				answers <- err == nil
			})
		}
	}
	if err := here(); err != nil {
		return err
	}
	defer p.activity.begin()()
	if !peer.AwaitQuorum(ctx, answers, followers, p.members.Majority()-1) {
		return &control.RetryError{Reason: "too few origin nodes hold the files undamaged"}
	}
	return nil
}
