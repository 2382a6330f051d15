package origin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/origin/succession"
	"github.com/harborline/slipway/internal/protocol/control"
)

// The adminService answers the calls that need the admin's credential, a registrar's or an auditor's.
type adminService struct {
	publishes  *publishService
	config     Config
	raft       *consensus.Node
	gateway    *gateway
	replica    *replica
	activity   *activity
	probe      *memberProbe
	succession *succession.Succession

	// unlockHead is set while readKeys holds the head still for a rotation.
	unlockHead atomic.Pointer[func()]
	// revoking keeps a name's key from being replaced between revokeKey's check and its command.
	revoking sync.Mutex
	// keyChanges keeps a registrar or a publisher from filling the log ahead of publishes, and of its own revocation.
	keyChanges perPublisher
}

// handleCommand serves a call that is one command for the log.
func handleCommand[In any](s *adminService, mux *http.ServeMux, call control.Call[In, control.None], build func(In) state.Command) {
	call.Handle(mux, func(ctx context.Context, from control.Caller, in In) (control.None, error) {
		return control.None{}, s.execute(ctx, from, control.MayAdminister, build(in))
	})
}

func (s *adminService) execute(ctx context.Context, from control.Caller, need control.Permission, command state.Command) error {
	leader, _, err := s.gateway.admit(ctx, from, need)
	if err != nil {
		return err
	}
	command.By = from.Identity
	if err := s.refuseUnknownOrder(ctx, command.Lift); err != nil {
		return err
	}
	err = s.gateway.propose(command).Err
	unlock := s.unlockHead.Swap(nil)
	if unlock != nil {
		(*unlock)()
	}
	if err != nil {
		return err
	}
	leader.register.Forget(command.Revoke)
	// The command stands whether or not this works. The leader's loop tries again, and reports.
	_ = leader.announcer.announce(ctx)
	return nil
}

// awaitKeyChange takes the caller's turn in keyChanges. Each takes a commit, so a fleet's grants at a far origin queue for
// longer than a caller's timeout. Those who wait are told as the others end.
func (s *adminService) awaitKeyChange(ctx context.Context, from control.Caller) (release func(), _ error) {
	defer s.activity.reportTo(from)()
	end, err := s.keyChanges.acquire(ctx, from.Identity)
	if err != nil {
		return nil, err
	}
	return func() {
		s.activity.keyChanges.Add(1)
		end()
	}, nil
}

// addGrant serves [control.AddGrant] and [control.AddGrant2].
func (s *adminService) addGrant(ctx context.Context, from control.Caller, g control.NewGrant) (control.None, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayGrant); err != nil {
		return control.None{}, err
	}
	release, err := s.awaitKeyChange(ctx, from)
	if err != nil {
		return control.None{}, err
	}
	defer release()
	return control.None{}, s.execute(ctx, from, control.MayGrant, state.Command{Grant: &g.Grant, GrantSeen: g.Seen})
}

// revokeKey serves [control.RevokeKey]. The log's command has only the name.
func (s *adminService) revokeKey(ctx context.Context, from control.Caller, meant control.Grant) (control.None, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayGrantMirrors); err != nil {
		return control.None{}, err
	}
	release, err := s.awaitKeyChange(ctx, from)
	if err != nil {
		return control.None{}, err
	}
	defer release()
	s.revoking.Lock()
	defer s.revoking.Unlock()
	grants := view(s.replica, func(s *state.State) []control.Grant { return append(s.GrantsInForce(), s.SuspendedGrants()...) })
	if slices.ContainsFunc(grants, func(g control.Grant) bool { return g.Name == meant.Name && g.Key != meant.Key }) {
		return control.None{}, fail.As(fail.ErrConflict, "%q has been granted a new key meanwhile: to revoke that one, run this again", meant.Name)
	}
	return control.None{}, s.execute(ctx, from, control.MayGrantMirrors, state.Command{Revoke: meant.Name})
}

// refuseUnknownOrder refuses the lift of an order that was never given, or has been replaced.
func (s *adminService) refuseUnknownOrder(ctx context.Context, id uint64) error {
	if id == 0 {
		return nil
	}
	if err := s.gateway.confirm(ctx); err != nil {
		return err
	}
	orders := s.replica.takedowns()
	if id > uint64(len(orders.Orders)) {
		return fail.As(fail.ErrNotFound, "there is no takedown %d", id)
	}
	if latest, _ := orders.Latest(orders.Orders[id-1].File); latest.ID != id && !latest.Lifted {
		return fail.As(fail.ErrUsage, "takedown %d has been replaced by %d: lift that one", id, latest.ID)
	}
	return nil
}

// rotationPause is how long publishes wait for the admin to sign a key list, unless it asks for longer.
const rotationPause = time.Second

// readKeys holds the head still for the rotation that follows, which a stream
// of publishes would otherwise overtake every time.
func (s *adminService) readKeys(ctx context.Context, from control.Caller, q control.KeysQuery) (control.Keys, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayAdminister); err != nil {
		return control.Keys{}, err
	}
	unlock, err := s.gateway.sequencer.Pause(ctx)
	if err != nil {
		return control.Keys{}, err
	}
	keys := view(s.replica, func(s *state.State) control.Keys { return s.Keys(q) })
	if keys.More {
		unlock()
		return keys, nil
	}
	s.unlockHead.Store(&unlock)
	time.AfterFunc(min(max(rotationPause, q.Hold), control.MaxKeysHold), unlock)
	return keys, nil
}

func (s *adminService) members() (members []control.Member) {
	for _, m := range s.raft.Status().Members {
		members = append(members, peer.ToPublic(m.Member))
	}
	return members
}

func (s *adminService) readCluster(ctx context.Context, from control.Caller, _ control.None) (control.Cluster, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayAdminister); err != nil {
		return control.Cluster{}, err
	}
	cluster := control.Cluster{Name: s.config.Cluster, Members: s.members(), Removed: s.raft.Status().Former, Retention: time.Duration(s.config.Retention)}
	cluster.KeyHolders = view(s.replica, func(current *state.State) []string { return current.KeyHoldersAmong(cluster.Removed) })
	return cluster, nil
}

func (s *adminService) addMember(ctx context.Context, from control.Caller, m control.Member) (control.None, error) {
	return s.changeMembers(ctx, from, func(members []control.Member) error {
		if slices.Contains(members, m) {
			return nil
		}
		if err := checkMember(m, members); err != nil {
			return err
		}
		return s.raft.AddMember(ctx, peer.ToLog(m))
	})
}

func (s *adminService) removeMember(ctx context.Context, from control.Caller, m control.Member) (control.None, error) {
	return s.changeMembers(ctx, from, func([]control.Member) error {
		if err := s.succession.CheckRoomWithout(ctx, m.ID); err != nil {
			return err
		}
		return s.raft.RemoveMember(ctx, m.ID)
	})
}

func (s *adminService) changeMembers(ctx context.Context, from control.Caller, change func([]control.Member) error) (control.None, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayAdminister); err != nil {
		return control.None{}, err
	}
	// Mirrors must hear of the last change before this one takes away the nodes that they know.
	if leader := s.gateway.leader.Load(); leader != nil {
		_ = leader.announcer.announce(ctx) // the leader's loop reports a failure
	}
	err := change(s.members())
	if err == nil {
		_ = s.gateway.recordMembers(s.config.Cluster) // or the leader's loop does, which may be another node's by now
	}
	if errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrUnknownOutcome) {
		err = s.gateway.redirect(err)
	}
	return control.None{}, err
}

func (s *adminService) searchRecord(ctx context.Context, from control.Caller, q control.RecordQuery) (control.RecordPage, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayAudit); err != nil {
		return control.RecordPage{}, err
	}
	defer s.activity.reportTo(from)()
	defer s.activity.begin()()
	return s.replica.searchRecord(ctx, q)
}

func (s *adminService) readGrants(ctx context.Context, from control.Caller, q control.GrantQuery) ([]control.Grant, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayListKeys); err != nil {
		return nil, err
	}
	grants := slices.DeleteFunc(view(s.replica, (*state.State).GrantsInForce), func(g control.Grant) bool { return !q.Matches(g) })
	for i, size := 0, 0; q.Paged && i < len(grants); i++ {
		encoded, _ := json.Marshal(grants[i]) // the reply meets the same error
		if size += len(encoded); size > control.MaxGrantsPage {
			return grants[:i+1], nil
		}
	}
	return grants, nil
}

func (s *adminService) readSuspended(ctx context.Context, from control.Caller, _ control.None) ([]control.Suspension, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayListKeys); err != nil {
		return nil, err
	}
	return view(s.replica, (*state.State).Suspensions), nil
}

func (s *adminService) readExpired(ctx context.Context, from control.Caller, name string) ([]string, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayListKeys); err != nil {
		return nil, err
	}
	return view(s.replica, func(s *state.State) []string { return s.ExpiredKeys(name) }), nil
}

// vouch is the one admin call that is for this node, and not for the leader.
func (s *adminService) vouch(_ context.Context, from control.Caller, _ control.None) (control.None, error) {
	if _, err := s.replica.authorize(from.Identity, control.MayAdminister); err != nil {
		return control.None{}, err
	}
	if err := s.raft.Vouch(); err != nil {
		return control.None{}, err
	}
	s.replica.log.Info("the admin has vouched for this node's disk")
	return control.None{}, nil
}
