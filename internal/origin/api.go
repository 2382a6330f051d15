package origin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/origin/state"
)

// routes is everything on the TLS port.
func (n *node) routes() http.Handler {
	mux := http.NewServeMux()
	control.Leads.Handle(mux, n.leads)
	control.Begin.Handle(mux, n.begin)
	control.HandleMissing(mux, n.held)
	control.HandleUpload(mux, n.upload)
	control.Rebuild.Handle(mux, n.rebuild)
	control.HandleLeafHints(mux, n.foretell)
	control.HandlePublish(mux, n.publish)
	control.Settle.Handle(mux, n.settle)
	control.CheckIn.Handle(mux, n.checkIn)

	administer(n, mux, control.AddGrant, func(g control.Grant) state.Command { return state.Command{Grant: &g} })
	administer(n, mux, control.Revoke, func(name string) state.Command { return state.Command{Revoke: name} })
	administer(n, mux, control.Rotate, func(r control.Rotation) state.Command { return state.Command{Rotate: &r} })
	control.TakeDown.Handle(mux, n.takeDown)
	administer(n, mux, control.LiftTakedown, func(id uint64) state.Command { return state.Command{Lift: id} })
	control.ReadTakedowns.Handle(mux, n.readTakedowns)
	control.SearchRecord.Handle(mux, n.searchRecord)
	control.ReadGrants.Handle(mux, n.readGrants)
	control.ReadKeys.Handle(mux, n.readKeys)
	control.ReadCluster.Handle(mux, n.readCluster)
	control.AddMember.Handle(mux, n.addMember)
	control.RemoveMember.Handle(mux, n.removeMember)
	control.Vouch.Handle(mux, n.vouch)

	control.Fence.Handle(mux, n.fenceOff)

	port := http.NewServeMux()
	port.Handle("/", n.orProxy(mux))
	n.peerRoutes(port, mux)
	port.Handle("POST "+consensus.Path, n.raft.Handler(peerID))
	return port
}

// peerRoutes serves the other origin nodes, who may also pass on the callers' calls.
func (n *node) peerRoutes(mux *http.ServeMux, callers http.Handler) {
	calls := http.NewServeMux()
	calls.Handle(control.ProxiedPrefix+"/", control.HandleProxied(callers))
	calls.HandleFunc("GET "+logPath, n.serveLog)
	fetchAheadCall.Handle(calls, n.fetchAhead)
	relayCall.Handle(calls, n.relay)
	toldCall.Handle(calls, n.ownTold)
	roomCall.Handle(calls, n.room)
	progressCall.Handle(calls, n.ownProgress)
	fitCall.Handle(calls, n.fitToLead)
	fleetCall.Handle(calls, func(context.Context, control.Caller, control.None) (fleet.View, error) { return n.ownFleet() })
	mux.HandleFunc("/v1/peer/", func(w http.ResponseWriter, r *http.Request) {
		id, isNode := peerID(r)
		_, isMember := n.member(id)
		switch {
		case isNode && strings.HasPrefix(r.URL.Path, peerReads+"/"):
			// What it reads is public, and this node's idea of the members may be old.
			defer n.peerReads.Add(1)
			http.StripPrefix(peerReads, n.toPeers).ServeHTTP(w, r)
		case isNode && isMember:
			calls.ServeHTTP(w, r)
		default:
			http.Error(w, "for members of the origin only", http.StatusForbidden)
		}
	})
}

func (n *node) member(id uint64) (consensus.Member, bool) {
	for _, m := range n.standing.Load().Members {
		if m.ID == id {
			return m.Member, true
		}
	}
	return consensus.Member{}, false
}

func peerID(r *http.Request) (uint64, bool) { return nodeID(*r.TLS) }

func nodeID(connection tls.ConnectionState) (uint64, bool) {
	peer := credential.Peer(connection)
	id, err := strconv.ParseUint(peer.Name, 10, 64)
	return id, err == nil && peer.Role == credential.Origin
}

var errNotLeader = errors.New("this node does not lead")

func (n *node) leads(context.Context, control.Caller, control.None) (control.None, error) {
	if n.term.Load() == nil {
		return control.None{}, n.elsewhere(errNotLeader)
	}
	return control.None{}, n.leftBehind()
}

// admit lets a caller act in a role on the leader.
func (n *node) admit(ctx context.Context, from control.Caller, role credential.Role) (*term, control.Grant, error) {
	t := n.term.Load()
	if t == nil {
		return nil, control.Grant{}, n.elsewhere(errNotLeader)
	}
	if err := n.leftBehind(); err != nil {
		return nil, control.Grant{}, err
	}
	from.WaitsOnlyDuring(t.ctx)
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
	t, _, err := n.admit(ctx, from, role)
	if err != nil {
		return control.Grant{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)() // by then another node leads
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
	return n.leftBehind()
}

// elsewhere sends the caller to the leader, or asks it to wait for one.
func (n *node) elsewhere(why error) error {
	if err := n.leftBehind(); err != nil {
		return &control.RetryError{Reason: err.Error(), Proposed: errors.Is(why, fail.ErrUnknownOutcome)}
	}
	status := n.raft.Status()
	return &control.RetryError{
		Reason: cmp.Or(waitingFor(status), why.Error()), Leader: fromPeer(status.Leader).Address,
		Proposed: errors.Is(why, fail.ErrUnknownOutcome),
	}
}

// propose commits a command. It doesn't end with its caller's request, so that
// whatever guards the command stays in place until the log has had its say.
func (n *node) propose(command state.Command) state.Result {
	if err := n.leftBehind(); err != nil {
		return state.Result{Err: err}
	}
	command.Time = time.Now().UTC().Truncate(time.Second)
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

func (n *node) checkIn(ctx context.Context, from control.Caller, report fleet.Report) (fleet.Advice, error) {
	// The root speaks for itself, and an origin that lost it may have lost the grant too.
	if err := n.witness(report.Root); err != nil {
		return fleet.Advice{}, err
	}
	t, grant, err := n.admit(ctx, from, credential.Mirror)
	if err != nil {
		return fleet.Advice{}, err
	}
	advice, err := t.register.CheckIn(grant.Name, report, time.Now())
	advice.Newest = n.board.State().Newest.Version
	advice.Takedowns = n.board.State().Takedowns.Serial
	return advice, err
}

// witness stops publishing if note is a signed root that the origin lacks. The
// log decides, since this node may merely be behind.
func (n *node) witness(note []byte) error {
	suspect := view(n.replica, func(s *state.State) bool { return s.Contradicts(note) && s.Halt == "" })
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
