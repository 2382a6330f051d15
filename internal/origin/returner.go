package origin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/fence"
	"github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// askOldNodesEvery is how soon a node that a recovery left behind is stopped, once it is in reach.
	askOldNodesEvery = 2 * time.Second
	// retryReturnAfter keeps a return that fails, as on a full disk, from being fetched all the time.
	retryReturnAfter = 15 * time.Second
	// showFailureFor outlasts the wait for the next try, which never comes once a server has written its tar or been stopped.
	showFailureFor = 2 * time.Minute
	// mirrorsAtOnce keeps one mirror that stalls from holding up the others' versions.
	mirrorsAtOnce = 4
)

// A returner gets what a recovery missed from the old nodes and the mirrors, for as long as this node leads.
// returnedstage.go makes a stage of that.
type returner struct {
	publishes *publishService
	replica   *replica
	members   *peer.Membership
	late      *lateReader
	// toOldNodes accepts their credentials, which are void. ownKey is that of this node's.
	toOldNodes *tls.Config
	ownKey     string

	offers chan mirrorOffer

	mu       sync.Mutex
	offered  map[string]*offerState // by a mirror's name and its version's epoch
	failures map[string]failure     // by server
}

// A failure keeps the origin from having all that a server has.
type failure struct {
	err error
	at  time.Time
}

func newReturner(s *publishService, late *lateReader) *returner {
	return &returner{
		publishes: s, replica: s.replica, members: s.members, late: late, offers: make(chan mirrorOffer, mirrorsAtOnce),
		offered: map[string]*offerState{}, failures: map[string]failure{},
	}
}

// run does the leader's part until its term ends.
func (r *returner) run(leader *leaderState) {
	ctx := leader.ctx
	var asking sync.WaitGroup
	defer r.forget()
	defer asking.Wait()
	for range mirrorsAtOnce {
		asking.Go(func() { r.takeOffers(leader) })
	}
	for _, old := range view(r.replica, func(s *state.State) []state.LeftNode { return slices.Clone(s.LeftBehind) }) {
		asking.Go(func() { r.keepAsking(leader, old) })
	}
	<-ctx.Done()
}

func (r *returner) keepAsking(leader *leaderState, old state.LeftNode) {
	node := r.dial(old)
	defer node.close()
	for wait := time.Duration(0); delay.For(leader.ctx, wait); {
		wait = askOldNodesEvery
		isMember := func(m consensus.MemberStatus) bool { return peer.ToPublic(m.Member).Address == old.Address }
		if slices.ContainsFunc(r.members.Status().Members, isMember) {
			r.report(old.Address, nil)
			leader.asked.Store(old.Address, true)
			continue
		}
		newest, err := node.list(leader.ctx, math.MaxUint64)
		leader.asked.Store(old.Address, err != nil || node.hasToldAll())
		if err != nil { // as is usual
			continue
		}
		err = r.takeFrom(leader, node, newest)
		leader.asked.Store(old.Address, node.hasToldAll())
		if r.report(old.Address, err); err != nil {
			wait = retryReturnAfter
		}
	}
}

// takeFrom gets what an old node can give, and tells it so.
func (r *returner) takeFrom(leader *leaderState, node *oldNode, newest []missed.Version) error {
	node.checkpointRead = r.readCheckpoint(leader.ctx, "http://"+node.Address) || node.checkpointRead
	wantsStages := !node.Heard && view(r.replica, (*state.State).AtVersion9) // or else the recovery has weighed them
	if wantsStages && node.stagesTaken.IsZero() {                            // before its versions are back
		if err := node.takeTail(leader.ctx); err != nil {
			return err
		}
	}
	pool := poolOf(node.reader())
	if damaged, _ := r.replica.store.Damaged(); len(damaged) > 0 {
		if err := transfer.RepairOnce(leader.ctx, r.replica.store, pool, damaged, r.replica.log); err != nil && replication.Refusals(err) == 0 {
			return err
		}
	}
	var release fence.Release
	if len(newest) > 0 && (!node.Heard || r.wants(newest[0].Number)) { // or else the recovery has seen them, and turned them down
		if err := r.publishes.bringBack(leader, node.Address, node.list, pool); err != nil {
			return err
		}
		outcome := r.replica.knownHistory().OutcomeOf(newest[0])
		release = fence.Release{Stage: outcome.Stage, LeftOut: outcome.LeftOut, Inexact: outcome.Inexact}
	}
	if wantsStages {
		stage, err := r.takeStages(leader, node, pool)
		if err != nil {
			return err
		}
		release.Stage = cmp.Or(release.Stage, stage)
		release.LeftOut += node.revisionsLeftOut
	}
	if _, err := node.call(leader.ctx, leftBehindQuery{Release: &release}); err != nil {
		return err
	}
	return checkNoneLeftOut(release.LeftOut)
}

// takeStages brings an old node's revisions back. It returns a stage with some of them that has yet to land or be dropped, if any.
func (r *returner) takeStages(leader *leaderState, node *oldNode, pool *fetch.Pool) (open string, _ error) {
	if time.Since(node.stagesTaken) > retryReturnAfter { // which change only while it still applies its log
		theirs, err := node.stages(leader.ctx)
		if err == nil {
			node.revisionsLeftOut, err = r.publishes.bringBackStages(leader, node.Address, theirs, pool)
		}
		if err != nil {
			return "", err
		}
		node.stagesTaken = time.Now()
	}
	known := r.replica.knownHistory()
	for _, back := range known.Returns {
		if back.Version == 0 && back.IsOpen(known.Stages) {
			open = back.Stage
		}
	}
	return open, nil
}

// checkNoneLeftOut has a server asked again, since its damage may pass.
func checkNoneLeftOut(count int) error {
	if count == 0 {
		return nil
	}
	return fmt.Errorf("it could not give %d files or folders", count)
}

// readCheckpoint has an old node's revocations and takedowns come into force, as a mirror's do. It reports whether they are already.
func (r *returner) readCheckpoint(ctx context.Context, url string) (done bool) {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	client := r.replica.peers.Public([]string{url})
	defer client.CloseIdleConnections()
	note, _ := wire.NewClient(url, client).CheckpointNote(ctx) // asked again next time
	r.late.consider(url, evidence{checkpoint: note})
	signed, _ := r.replica.keys().OpenCheckpoint(note) // or there is none to wait for
	return !r.late.wants(checkpoint.PositionOf(signed.Checkpoint))
}

func poolOf(source fetch.Source) *fetch.Pool {
	pool := fetch.NewPool(fetch.PoolOptions{})
	pool.SetSources([]fetch.Source{source})
	return pool
}

// An oldNode is the way to a node that a recovery has left behind.
type oldNode struct {
	state.LeftNode
	returner  *returner
	transport *http.Transport
	control   *control.Client

	checkpointRead bool
	stagesTaken    time.Time
	// revisionsLeftOut were damaged there then.
	revisionsLeftOut int
}

func (r *returner) dial(old state.LeftNode) *oldNode {
	transport := r.replica.peers.Transport.Clone()
	transport.TLSClientConfig = r.toOldNodes
	return &oldNode{LeftNode: old, returner: r, transport: transport, control: control.NewPeer(old.Address, transport, peer.Timeout)}
}

// hasToldAll reports whether the origin knows what the node did to the stages.
func (n *oldNode) hasToldAll() bool { return n.checkpointRead && !n.stagesTaken.IsZero() }

func (n *oldNode) close() {
	n.control.Close()
	n.transport.CloseIdleConnections()
}

// proof returns the newest key list, and a permit under its key.
func (n *oldNode) proof() (keyList, permit []byte) {
	r := n.returner.replica
	r.mu.RLock()
	keys, signer := r.state.Chain(), r.state.Signer()
	r.mu.RUnlock()
	permit, _ = signer.SignPermit(keys.Repository(), n.returner.ownKey) // or the node refuses
	return keys.Note(keys.Seq()), permit
}

func (n *oldNode) call(ctx context.Context, query leftBehindQuery) ([]missed.Version, error) {
	query.KeyList, query.Permit = n.proof()
	return leftBehindCall.Do(ctx, n.control, query)
}

func (n *oldNode) list(ctx context.Context, before uint64) ([]missed.Version, error) {
	return n.call(ctx, leftBehindQuery{Before: before})
}

func (n *oldNode) reader() *wire.Client {
	_, permit := n.proof()
	return peer.PermittedReader(config.ControlAddr(n.Address), n.transport, permit)
}

func (r *returner) wants(version uint64) bool {
	return view(r.replica, (*state.State).AtVersion8) && r.replica.knownHistory().Wants(trust.Epoch(version))
}

func (r *returner) report(server string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		delete(r.failures, server)
		return
	}
	if r.failures[server].err == nil && !errors.Is(err, context.Canceled) {
		r.replica.log.Warn("can't get what the recovery may lack", "from", server, "error", err)
	}
	r.failures[server] = failure{err, time.Now()}
}

func (r *returner) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.failures)
	clear(r.offered)
}

// problems are those of the leader's status.
func (r *returner) problems() []string {
	problems := view(r.replica, func(s *state.State) (waiting []string) {
		for _, back := range s.Returns {
			// The revisions of a build may land much later, and others may join them.
			if back.IsOpen(s.Stages()) && (back.Version != 0 || s.Stages().Find(back.Stage).Suspended) {
				waiting = append(waiting, describeReturn(back))
			}
		}
		return waiting
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.failures, func(_ string, f failure) bool { return time.Since(f.at) > showFailureFor })
	for _, server := range slices.Sorted(maps.Keys(r.failures)) {
		problems = append(problems, fmt.Sprintf("can't get what the recovery may lack from %s, so keep its folder: %v", server, r.failures[server].err))
	}
	return problems
}
