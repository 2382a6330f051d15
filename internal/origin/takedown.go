package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

func (r *replica) takedowns() trust.SignedTakedowns { return view(r, (*state.State).Takedowns) }

// takeDown draws up an order and commits it.
func (n *node) takeDown(ctx context.Context, from control.Caller, request control.Takedown) (trust.Order, error) {
	if _, err := n.admitConfirmed(ctx, from, credential.Admin); err != nil {
		return trust.Order{}, err
	}
	if strings.TrimSpace(request.Reason) == "" || len(request.Reason) > trust.MaxReason {
		return trust.Order{}, fail.As(fail.ErrUsage, "the reason must have 1 to %d bytes", trust.MaxReason)
	}
	defer reportProgress(from, n.work)()
	defer n.busy()()
	if err := n.refuseOldMembers(ctx); err != nil {
		return trust.Order{}, err
	}
	file, err := n.findFile(ctx, string(request.Path), request.Version)
	if err != nil {
		return trust.Order{}, err
	}
	// Publishes wait only for the second search, of the versions made during the first.
	uses := newUses(n.store, file)
	if _, err := uses.search(ctx, view(n.replica, (*state.State).Roots)); err != nil {
		return trust.Order{}, err
	}
	endTurn, err := n.takeTurn(ctx)
	if err != nil {
		return trust.Order{}, err
	}
	defer endTurn()
	for {
		head, err := uses.search(ctx, view(n.replica, (*state.State).Roots))
		if err != nil {
			return trust.Order{}, err
		}
		takedown := state.Takedown{Order: uses.order(request.Reason), Path: request.Path, Head: head}
		err = n.propose(state.Command{By: from.Identity, Takedown: &takedown}).Err
		if !errors.Is(err, state.ErrStale) {
			order, _ := n.takedowns().Latest(file.Sum)
			return order, err
		}
	}
}

// findFile returns the file that a path leads to in a version, or in the newest.
func (n *node) findFile(ctx context.Context, path string, version uint64) (manifest.Entry, error) {
	head := n.head().Version
	version = cmp.Or(version, head)
	if version == 0 || version > head {
		return manifest.Entry{}, fail.As(fail.ErrNotFound, "there is no version %d: the newest is %d", version, head)
	}
	root, release, err := n.store.Acquire(version)
	if err != nil {
		return manifest.Entry{}, err
	}
	defer release()
	_, file, err := manifest.Tree{Nodes: mending{n.store.Nodes()}, Root: root.Tree}.Resolve(ctx, path)
	switch {
	case err != nil:
		return file, fmt.Errorf("version %d: %w", version, err)
	case file.Kind != manifest.File:
		return file, fail.As(fail.ErrUsage, "%q is a folder: take its files down one at a time", path)
	case file.Size == 0:
		return file, fail.As(fail.ErrUsage, "%q is empty, so it has no bytes to withdraw: publish its deletion", path)
	}
	return file, nil
}

// refuseTakenDown refuses a change that would bring withdrawn bytes back.
func (p *publication) refuseTakenDown(orders trust.Takedowns, c manifest.Change) error {
	if c.New.Kind != manifest.File {
		return nil
	}
	if err := orders.Check(c.New.Sum); err != nil {
		return fmt.Errorf("%q can't be published: its bytes were %w", c.Path, err)
	}
	if ref, _ := c.New.Ref(); p.KeepTimes && p.node.store.Withdrawn(ref) {
		return fail.As(fail.ErrTakenDown, "%q was once taken down, and can't be published with a time from before that", c.Path)
	}
	return nil
}

// fetchTakedowns asks the other members for their orders, and reports whether
// any had newer ones. A node that is behind meets the entries that name a file
// before the one that explains why nobody has it.
func (r *replica) fetchTakedowns(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	before := r.board.State().Takedowns.Serial
	for _, source := range r.peers.readers() {
		if r.board.FetchTakedowns(ctx, source) == nil && r.board.State().Takedowns.Serial > before {
			return true
		}
	}
	return false
}

// needTakedowns gets the orders that a tree was judged under, before it is fetched.
// One that came afterwards could erase a file which was published after its lift.
func (r *replica) needTakedowns(ctx context.Context, serial uint64) error {
	if r.board.State().Takedowns.Serial < serial {
		r.fetchTakedowns(ctx)
	}
	if r.board.State().Takedowns.Serial < serial {
		return fail.As(fail.ErrUnavailable, "no other member gave the takedown orders")
	}
	return nil
}

func (n *node) enforceTakedowns(ctx context.Context) {
	complain := complainer(n.log, "a takedown is not complete")
	n.board.Enforce(ctx, n.patches.Sweep, func(err error) { complain(ctx, err) })
}

// readTakedowns reports the orders, and who has complied with them.
func (n *node) readTakedowns(ctx context.Context, from control.Caller, _ control.None) (control.Compliance, error) {
	t, _, err := n.admit(ctx, from, credential.Admin)
	if err != nil {
		return control.Compliance{}, err
	}
	if err := n.confirm(ctx); err != nil {
		return control.Compliance{}, err
	}
	orders := n.takedowns()
	stateOf := func(heard, tooOld bool, erased uint64) control.ComplianceState {
		switch {
		case erased >= orders.Serial:
			return control.Complied
		case tooOld:
			return control.TooOld
		case !heard:
			return control.Silent
		}
		return control.Pending
	}
	report := control.Compliance{Orders: orders.Orders}
	for _, m := range n.askMembers(ctx) {
		report.Servers = append(report.Servers, control.ServerCompliance{Name: m.address, Role: "origin", State: stateOf(m.heard, m.tooOld, m.Erased)})
	}
	states := map[string]control.ComplianceState{}
	for _, m := range t.register.View(time.Now()).Mirrors {
		states[m.Name] = stateOf(m.Alive, m.Alive && m.Release == "", m.Erased)
	}
	for _, name := range slices.Sorted(maps.Keys(n.grantedMirrors())) {
		report.Servers = append(report.Servers, control.ServerCompliance{Name: name, Role: "mirror", State: cmp.Or(states[name], control.Silent)})
	}
	return report, nil
}
