package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
)

// routes is everything on the TLS port.
func (n *node) routes() http.Handler {
	mux := http.NewServeMux()
	control.Begin.Handle(mux, n.begin)
	control.HandleMissing(mux, n.held)
	control.HandleUpload(mux, n.upload)
	control.HandlePublish(mux, n.publish)
	control.Settle.Handle(mux, n.settle)
	control.CheckIn.Handle(mux, n.checkIn)

	administer(n, mux, control.AddGrant, func(g control.Grant) state.Command { return state.Command{Grant: &g} })
	administer(n, mux, control.Revoke, func(name string) state.Command { return state.Command{Revoke: name} })
	administer(n, mux, control.Rotate, func(r control.Rotation) state.Command { return state.Command{Rotate: &r} })
	control.ReadKeys.Handle(mux, n.readKeys)
	control.ReadCluster.Handle(mux, n.readCluster)
	control.AddMember.Handle(mux, n.addMember)
	control.RemoveMember.Handle(mux, n.removeMember)

	peers := http.NewServeMux()
	fetchAheadCall.Handle(peers, func(ctx context.Context, from control.Caller, tree object.ID) (control.None, error) {
		defer reportProgress(from, n.peers.pool.Received)()
		return control.None{}, n.fetchAhead(ctx, tree)
	})
	relayCall.Handle(peers, n.relay)
	fleetCall.Handle(peers, func(context.Context, control.Caller, control.None) (fleet.View, error) { return n.ownFleet() })
	peers.HandleFunc(peerReads+"/", func(w http.ResponseWriter, r *http.Request) {
		defer n.peerReads.Add(1)
		http.StripPrefix(peerReads, n.toPeers).ServeHTTP(w, r)
	})
	mux.HandleFunc("/v1/peer/", func(w http.ResponseWriter, r *http.Request) {
		if _, ok := peerID(r); !ok {
			http.Error(w, "for origin nodes only", http.StatusForbidden)
			return
		}
		peers.ServeHTTP(w, r)
	})
	mux.Handle("POST "+consensus.Path, n.raft.Handler(peerID))
	return mux
}

func peerID(r *http.Request) (uint64, bool) {
	peer := credential.Peer(*r.TLS)
	id, err := strconv.ParseUint(peer.Name, 10, 64)
	return id, err == nil && peer.Role == credential.Origin
}

var errNotLeader = errors.New("this node does not lead")

// admit lets a caller act in a role on the leader.
func (n *node) admit(ctx context.Context, from control.Caller, role credential.Role) (*term, control.Grant, error) {
	t := n.term.Load()
	if t == nil {
		return nil, control.Grant{}, n.elsewhere(errNotLeader)
	}
	grant, err := n.authorize(from, role)
	if err != nil { // a deposed leader may not have heard of the grant
		if err := n.confirm(ctx); err != nil {
			return nil, grant, err
		}
		grant, err = n.authorize(from, role)
	}
	return t, grant, err
}

// admitConfirmed is admit for a call that reads the state, and must not find it stale.
func (n *node) admitConfirmed(ctx context.Context, from control.Caller, role credential.Role) (control.Grant, error) {
	if _, _, err := n.admit(ctx, from, role); err != nil {
		return control.Grant{}, err
	}
	if err := n.confirm(ctx); err != nil {
		return control.Grant{}, err
	}
	return n.authorize(from, role)
}

func (n *node) authorize(from control.Caller, role credential.Role) (control.Grant, error) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.state.Authorize(from.Identity, role)
}

// confirmTimeout bounds the wait for a quorum's word.
const confirmTimeout = 3 * time.Second

// confirm returns once the state holds all that was committed before the call.
func (n *node) confirm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	if err := n.raft.ReadBarrier(ctx); err != nil {
		return n.elsewhere(fmt.Errorf("no quorum confirms the head: %w", err))
	}
	return nil
}

// elsewhere sends the caller to the leader, or asks it to wait for one.
func (n *node) elsewhere(why error) error {
	status := n.raft.Status()
	return &control.RetryError{
		Reason: cmp.Or(status.Waiting, why.Error()), Leader: fromPeer(status.Leader).Address,
		Proposed: errors.Is(why, fail.ErrUnknownOutcome),
	}
}

// propose commits a command. It doesn't end with its caller's request, so that
// whatever guards the command stays in place until the log has had its say.
func (n *node) propose(command state.Command) state.Result {
	data, err := command.Encode()
	if err != nil {
		return state.Result{Err: err}
	}
	result, err := n.raft.Propose(n.running, data)
	if err != nil {
		return state.Result{Err: n.elsewhere(err)}
	}
	return result.(state.Result)
}

// administer serves a call that is one command from the admin.
func administer[In any](n *node, mux *http.ServeMux, call control.Call[In, control.None], build func(In) state.Command) {
	call.Handle(mux, func(ctx context.Context, from control.Caller, in In) (control.None, error) {
		t, _, err := n.admit(ctx, from, credential.Admin)
		if err != nil {
			return control.None{}, err
		}
		command := build(in)
		command.By = from.Identity
		if err := n.propose(command).Err; err != nil {
			return control.None{}, err
		}
		t.register.Forget(command.Revoke)
		return control.None{}, n.announce(ctx, t)
	})
}

func (n *node) readKeys(ctx context.Context, from control.Caller, _ control.None) (control.Keys, error) {
	if _, err := n.admitConfirmed(ctx, from, credential.Admin); err != nil {
		return control.Keys{}, err
	}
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
	return control.Cluster{Name: n.config.Cluster, Members: n.members(), Retention: time.Duration(n.config.Retention)}, nil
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
	return n.changeMembers(ctx, from, func(members []control.Member) error {
		if !slices.Contains(members, m) {
			return nil
		}
		return n.raft.RemoveMember(ctx, m.ID)
	})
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

func (n *node) checkIn(ctx context.Context, from control.Caller, report fleet.Report) (fleet.Advice, error) {
	t, grant, err := n.admit(ctx, from, credential.Mirror)
	if err == nil {
		err = n.witness(report.Root)
	}
	if err != nil {
		return fleet.Advice{}, err
	}
	return t.register.CheckIn(grant.Name, report, time.Now())
}

// witness stops publishing if note is a signed root that the origin lacks. The
// log decides, since this node may merely be behind.
func (n *node) witness(note []byte) error {
	suspect := view(n.replica, func(s *state.State) bool {
		_, lacks := s.Lacks(note)
		return lacks && s.Halt == ""
	})
	if !suspect {
		return nil
	}
	err := n.propose(state.Command{Witness: note}).Err
	if halt := n.halt(); halt != "" {
		n.log.Error(halt)
	}
	return err
}

func (n *node) halt() string { return view(n.replica, func(s *state.State) string { return s.Halt }) }
