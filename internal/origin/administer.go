package origin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin/state"
)

// administer serves a call that is one command from the admin.
func administer[In any](n *node, mux *http.ServeMux, call control.Call[In, control.None], build func(In) state.Command) {
	call.Handle(mux, func(ctx context.Context, from control.Caller, in In) (control.None, error) {
		t, _, err := n.admit(ctx, from, credential.Admin)
		if err != nil {
			return control.None{}, err
		}
		command := build(in)
		command.By = from.Identity
		err = n.propose(command).Err
		if resume := n.resume.Swap(nil); resume != nil {
			(*resume)()
		}
		if err != nil {
			return control.None{}, err
		}
		t.register.Forget(command.Revoke)
		// The command stands whether or not this works. The leader's loop tries again, and reports.
		_ = n.announce(ctx, t)
		return control.None{}, nil
	})
}

// rotationPause is the longest that publishes wait for the admin to sign a key list.
const rotationPause = time.Second

// readKeys holds the head still for the rotation that follows, which a stream
// of publishes would otherwise overtake every time.
func (n *node) readKeys(ctx context.Context, from control.Caller, _ control.None) (control.Keys, error) {
	if _, err := n.admitConfirmed(ctx, from, credential.Admin); err != nil {
		return control.Keys{}, err
	}
	resume, err := n.takeTurn(ctx)
	if err != nil {
		return control.Keys{}, err
	}
	n.resume.Store(&resume)
	time.AfterFunc(rotationPause, resume)
	return view(n.replica, (*state.State).Keys), nil
}

func (n *node) members() (members []control.Member) {
	for _, m := range n.raft.Status().Members {
		members = append(members, fromPeer(m.Member))
	}
	return members
}

func (n *node) readCluster(ctx context.Context, from control.Caller, _ control.None) (control.Cluster, error) {
	if _, err := n.admitConfirmed(ctx, from, credential.Admin); err != nil {
		return control.Cluster{}, err
	}
	return control.Cluster{Name: n.config.Cluster, Members: n.members(), Removed: n.raft.Status().Former, Retention: time.Duration(n.config.Retention)}, nil
}

func (n *node) addMember(ctx context.Context, from control.Caller, m control.Member) (control.None, error) {
	return n.changeMembers(ctx, from, func(members []control.Member) error {
		if slices.Contains(members, m) {
			return nil
		}
		if err := checkMember(m, members); err != nil {
			return err
		}
		return n.raft.AddMember(ctx, toPeer(m))
	})
}

func (n *node) removeMember(ctx context.Context, from control.Caller, m control.Member) (control.None, error) {
	return n.changeMembers(ctx, from, func([]control.Member) error { return n.raft.RemoveMember(ctx, m.ID) })
}

func (n *node) changeMembers(ctx context.Context, from control.Caller, change func([]control.Member) error) (control.None, error) {
	if _, err := n.admitConfirmed(ctx, from, credential.Admin); err != nil {
		return control.None{}, err
	}
	err := change(n.members())
	if errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrUnknownOutcome) {
		err = n.elsewhere(err)
	}
	return control.None{}, err
}
