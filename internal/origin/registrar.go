package origin

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/mirrorcheck"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// startChecksEvery is how soon after its first check-in a mirror is checked.
	startChecksEvery = 200 * time.Millisecond
	// checksAtOnce bounds the connections to mirrors. Each mirror has one at most.
	checksAtOnce = 256

	// fleetCall gets the leader's view of the mirrors.
	fleetCall control.Call[control.None, fleet.View] = "/v1/peer/fleet"
)

var (
	// reportedTable has the highest version that each mirror has reported. It is a lower bound.
	reportedTable = savedTable[fleet.Told]{"/v1/peer/told", "origin/told/1", (*fleet.Register).Told}
	// relayTable has the relays' ratings and places.
	relayTable = savedTable[fleet.Memory]{"/v1/peer/relays", "origin/relays/1", (*fleet.Register).Memory}
)

// The registrar connects the leader's [fleet.Register], which has no socket, disk
// or clock, to the mirrors and to the other nodes.
type registrar struct {
	address  string // this node's public one
	gateway  *gateway
	replica  *replica
	members  *peer.Membership
	peers    *peer.Clients
	late     *lateReader
	returner *returner
	dir      string // the node's folder
}

func (r *registrar) records() recordKeeper { return recordKeeper{r, filepath.Join(r.dir, recordsFile)} }

// newRegister returns the register for a new term as leader.
func (r *registrar) newRegister() *fleet.Register {
	reported, relays := reportedTable.load(r), relayTable.load(r)
	granted := r.replica.grantedMirrors()
	caches := view(r.replica, (*state.State).Caches)
	maps.DeleteFunc(granted, func(name string, _ bool) bool { return caches[name] })
	keepGranted(reported, granted)
	keepGranted(relays, granted)
	head := r.replica.head().Root
	if head.Version > 0 {
		reported = withUnrecorded(reported, granted, head.Version)
	}
	register := fleet.NewRegister(r.originURLs(), head, reported, relays, time.Now())
	register.Inherit(r.records().load())
	register.SetUnlisted(view(r.replica, (*state.State).UnlistedMirrors))
	return register
}

// withUnrecorded adds every mirror that has a key to a table that can't tell which keys are in use:
// one that is empty, as on a new disk, or older than the last recovery.
func withUnrecorded(reported fleet.Told, granted map[string]bool, head uint64) fleet.Told {
	for _, version := range reported {
		if trust.Epoch(version) == trust.Epoch(head) {
			return reported
		}
	}
	all := fleet.Told{}
	for name := range granted {
		all[name] = reported[name]
	}
	return all
}

func keepGranted[V any](table map[string]V, granted map[string]bool) {
	maps.DeleteFunc(table, func(name string, _ V) bool { return !granted[name] })
}

// originURLs lists the voters with this node first, as a leader has each version soonest.
func (r *registrar) originURLs() []string {
	urls := []string{"http://" + r.address}
	for _, m := range r.members.Status().Members {
		if m.Voter && m.ID != r.members.Self {
			urls = append(urls, "http://"+peer.ToPublic(m.Member).Address)
		}
	}
	return urls
}

// checkIn serves [control.CheckIn].
func (r *registrar) checkIn(ctx context.Context, from control.Caller, report fleet.Report) (fleet.Advice, error) {
	if keys := r.replica.keys(); !bytes.Equal(report.Recovery, keys.Note(keys.Seq())) {
		r.gateway.fence.Observe(report.Recovery)
	}
	// The notes come before the grant: they are signed, and an origin that lost them may have lost the grant too.
	shown := evidence{root: report.Root, checkpoint: report.Checkpoint, displaced: report.Displaced}
	if err := r.gateway.haltIfLost(ctx, shown); err != nil {
		return fleet.Advice{}, err
	}
	r.replica.noteIfCutOff(report.Root)
	if r.late.admit(from) == nil {
		r.late.consider(report.URL, shown)
	}
	leader, grant, err := r.gateway.admit(ctx, from, control.MayCheckIn)
	if err != nil {
		return fleet.Advice{}, err
	}
	if err := r.markKey(leader, from, grant, false); err != nil {
		return fleet.Advice{}, err
	}
	r.gateway.fence.NoteCheckIn(grant.Name, report.Leaving)
	if err := leader.register.Admit(grant.Name, report); err != nil {
		return fleet.Advice{}, err
	}
	advice, err := leader.register.CheckIn(grant.Name, report, time.Now())
	advice.Heartbeat = r.replica.board.State().HeartbeatNote
	if err == nil {
		r.returner.answer(grant.Name, report, &advice)
	}
	news := r.replica.board.State()
	if !advice.Returned { // or the mirror would ask for a version in the middle of a step
		news = news.Announced()
	}
	advice.Newest, advice.Takedowns, advice.Checkpoint = news.Newest.Version, news.Takedowns.Serial, news.Checkpoint.Position()
	return advice, err
}

// checkMirrors runs the checks from outside that the register asks for, until ctx ends.
func (r *registrar) checkMirrors(ctx context.Context, register *fleet.Register) {
	checker := mirrorcheck.Checker{Store: r.replica.store, Chain: r.replica.board.Chain, Origins: r.originURLs}
	checker.TakenDown = func(file object.ID) bool { return r.replica.takedowns().Check(file) != nil }
	checker.Await = func(ctx context.Context, version uint64) {
		_, _ = r.replica.board.Wait(ctx, func(s *bulletin.State) bool { return s.Whole >= version }) // the store then tells
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	var running atomic.Int64
	delay.Every(ctx, startChecksEvery, func() {
		for _, check := range register.DueChecks(checksAtOnce-int(running.Load()), time.Now()) {
			running.Add(1)
			checks.Go(func() {
				defer running.Add(-1)
				outcome := checker.Check(ctx, check)
				if outcome.WrongBytes {
					r.replica.log.Warn("a mirror serves wrong bytes, and is unlisted", "mirror", check.Name, "cause", outcome.Failure)
				}
				register.Checked(check, outcome, time.Now())
			})
		}
	})
}

// view returns the leader's view of the mirrors, whichever node leads.
func (r *registrar) view(ctx context.Context) (fleet.View, error) {
	if leader, remote := r.members.RemoteLeader(); remote {
		return fleetCall.Do(ctx, r.peers.Control(leader), control.None{})
	}
	return r.serveView(ctx, control.Caller{}, control.None{})
}

// serveView answers a fleetCall.
func (r *registrar) serveView(ctx context.Context, _ control.Caller, _ control.None) (fleet.View, error) {
	leader := r.gateway.leader.Load()
	if leader == nil {
		return fleet.View{}, errors.New("the origin has no leader")
	}
	preparing := leader.preparing(ctx) // first, so that no stage seems ready without its prepared tree
	now, granted, caches := time.Now(), r.replica.grantedMirrors(), view(r.replica, (*state.State).Caches)
	for name := range granted {
		granted[name] = caches[name]
	}
	seen := leader.register.View(now).WithStages(r.replica.stages().Spreading(), preparing)
	seen.CacheList = leader.announcer.caches.current()
	return leader.register.WithAbsent(seen, granted, now), nil
}
