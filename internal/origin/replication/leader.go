package replication

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/priority"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// BatchBytes fill a batch, and so do fetch.MaxBatch objects.
	BatchBytes = 1 << 20
	// minBatchBytes are enough when a call ends. Less than that waits to go with the tree.
	minBatchBytes = 64 << 10
	// The batches in flight to a follower fill a link of linkRate, within these limits.
	linkRate    = 1e9 / 8
	minInFlight = 8
	maxInFlight = 48
	// An upload's first pushedBytes go to far followers unasked, over lanes that are open already.
	pushedBytes = 16 << 20
	// AheadBytes is the most new content for [Forwarder.SendTreeAhead]. The log waits for what a follower turns out to lack of that.
	AheadBytes = 2 * pushedBytes
	// All uploads to stages together have a batch in flight to a follower for each stagedEvery of its round trip, within these limits.
	// Each takes a connection both ways, and with the lanes they must fit in a member's share of the port.
	stagedEvery = 800 * time.Microsecond
	minStaged   = 32
	maxStaged   = 192
	// While the backlog has only fewBatches, the leader's link has room to send a stage's to every follower at once.
	fewBatches = 4
	// Up to pushedBacklog they take the lanes, where a fix waits behind no more than that.
	pushedBacklog = pushedBytes / BatchBytes
	// The slower followers get stragglerFactor times as long again as the quorum took, within these limits, unless they stall.
	// The least leaves a small addition within the 5 s of a publish.
	stragglerFactor = 3
	minStraggling   = 3 * time.Second
	maxStraggling   = 2 * time.Minute
	// maxBacklog bounds one upload's waiting batches to 64 MiB of IDs. What doesn't
	// fit goes with the tree, and the followers' links have no lack of work meanwhile.
	maxBacklog = 1024
	// maxBacklogs is the same for all uploads together.
	maxBacklogs = 8 * maxBacklog

	// latenessStep is the least lateness that changes the followers' order.
	latenessStep = 4 * time.Millisecond

	// gracePeriod is how long the slower followers may go on fetching once a publish
	// is over. Stopping them would close their connections, and they would fetch the
	// same bytes again for the entry, just when mirrors ask them for the version.
	gracePeriod = 3 * time.Second
)

// A Batch is some objects that the leader has stored.
type Batch struct {
	IDs   []object.ID
	Bytes int // their size as stored
}

// Add adds objects of the given total size.
func (b *Batch) Add(bytes int, ids ...object.ID) {
	b.IDs = append(b.IDs, ids...)
	b.Bytes += bytes
}

// Full reports whether the batch has so many bytes, or as many objects as one fetch can name.
func (b *Batch) Full(bytes int) bool { return b.Bytes >= bytes || len(b.IDs) >= fetch.MaxBatch }

// Leader is the sending side of replication.
type Leader struct {
	Members  *peer.Membership
	Clients  *peer.Clients
	Pusher   *Pusher
	Priority *priority.Gate
	// Go runs work that may outlast the call that began it.
	Go func(func())
	// MakeRoom is told of the bytes for the lanes, so that mirrors and readers make way on a full link.
	MakeRoom func(bytes int)

	backlog  atomic.Int64 // the batches that have yet to reach the end of the chain
	bulk     sync.Map     // of *bulkRoute, by follower
	served   sync.Map     // the followers for whom a run keeps lanes, or lets them rest
	staged   sync.Map     // of *semaphore.Weighted, by follower and rough size
	progress sync.Map     // of *progress, by follower
}

// Followers lists the proven voters that are in touch, the nearest first. Of those beside
// this node the least busy comes first, since each holds up all that follow it in the chain.
func (l *Leader) Followers() (followers []consensus.MemberStatus) {
	for _, m := range l.Members.Status().Members {
		if m.ID != l.Members.Self && m.Reachable && m.Proven && m.Voter {
			followers = append(followers, m)
		}
	}
	slices.SortStableFunc(followers, func(a, b consensus.MemberStatus) int {
		return cmp.Or(
			cmp.Compare(l.roundTrip(a.ID)/peer.Far, l.roundTrip(b.ID)/peer.Far),
			cmp.Compare(l.busyness(a.ID), l.busyness(b.ID)),
		)
	})
	return followers
}

// busyness rises by one each time that a follower's lateness doubles. It is zero for a far one, whose path may be the cause.
func (l *Leader) busyness(follower uint64) int {
	if l.roundTrip(follower) >= peer.Far {
		return 0
	}
	return bits.Len64(uint64(l.Clients.RoundTrips.Lateness(follower) / latenessStep))
}

// chain lists the followers in the order in which bytes pass through them.
func (l *Leader) chain() (chain []consensus.Member) {
	for _, m := range l.Followers() {
		chain = append(chain, m.Member)
	}
	return chain
}

func (l *Leader) roundTrip(follower uint64) time.Duration { return l.Clients.RoundTrips.To(follower) }

// QuorumIsFar reports whether a majority is in touch, but only with a far follower.
func (l *Leader) QuorumIsFar() bool {
	chain := l.chain()
	needed := l.Members.Majority() - 1
	return needed > 0 && len(chain) >= needed && l.roundTrip(chain[needed-1].ID) >= peer.Far
}

// quorum returns the followers that may count for an entry, and how many of them must. With
// no proven majority in touch, the log needs every voter.
func (l *Leader) quorum() (followers []consensus.Member, needed int) {
	followers = l.chain()
	needed = l.Members.Majority() - 1
	if len(followers) >= needed {
		return followers, needed
	}
	followers = nil
	for _, m := range l.Members.Status().Members {
		if m.ID != l.Members.Self && m.Voter {
			followers = append(followers, m.Member)
		}
	}
	return followers, len(followers)
}

// send returns nil once a follower has carried out a request.
func (l *Leader) send(ctx context.Context, to consensus.Member, request Request) error {
	// One that has become unreachable can't count for the entry, and its call may be long in failing.
	ctx, cancel := l.Members.Until(ctx, func(s consensus.Status) bool { return !reachable(s, to.ID) })
	defer cancel()
	_, err := PrefetchCall.Do(ctx, l.Clients.Control(to), request)
	return err
}

func reachable(s consensus.Status, id uint64) bool {
	for _, m := range s.Members {
		if m.ID == id {
			return m.Reachable
		}
	}
	return false
}

// A Forwarder replicates one upload. It is safe for concurrent use.
type Forwarder struct {
	leader *Leader
	upload string
	staged bool // so it makes way for versions

	term        context.Context // ends when this node stops leading
	sending     context.Context // of the batches in flight
	queueing    context.Context // of the batches that wait for a turn
	dropBacklog context.CancelFunc

	mu      sync.Mutex
	pending Batch              // not yet full
	windows map[uint64]*window // by follower
	bytes   int                // so far
	objects int                // likewise
	// pushTo are the followers to whom the pending batch is pushed as it fills, and unpushed is its latest part.
	pushTo   map[uint64]*bulkRoute
	unpushed Batch
}

// A window counts the batches on their way to one follower.
type window struct {
	inFlight *semaphore.Weighted
	owed     *semaphore.Weighted // those in flight, and those that wait for a turn or for the follower before
	pushed   []object.ID         // of the batches that took the lanes; guarded by the forwarder's mu
	departed *departures         // of those, and of the tree's nodes
	failed   atomic.Bool
}

// A hop is a follower that is owed a batch.
type hop struct {
	to     consensus.Member
	window *window
	pushed bool
	owed   bool // it counts in the window's owed
}

// NewForwarder returns the forwarder of the named upload. Its work ends with term, or soon after ctx.
func (l *Leader) NewForwarder(term, ctx context.Context, upload string) *Forwarder {
	f := &Forwarder{
		leader:  l,
		upload:  upload,
		term:    term,
		sending: withGrace(term, ctx),
		windows: map[uint64]*window{},
	}
	f.queueing, f.dropBacklog = context.WithCancel(f.sending)
	return f
}

// NewStagedForwarder is NewForwarder for an upload to a stage, which waits its turn among all such.
func (l *Leader) NewStagedForwarder(term, ctx context.Context, upload string) *Forwarder {
	f := l.NewForwarder(term, ctx, upload)
	f.staged = true
	return f
}

// withGrace returns a context that ends with term, or gracePeriod after work.
func withGrace(term, work context.Context) context.Context {
	ctx, cancel := context.WithCancel(term)
	context.AfterFunc(work, func() { time.AfterFunc(gracePeriod, cancel) })
	return ctx
}

// Forward sends newly stored objects down the chain, once there are enough. It doesn't wait.
// All of an upload's calls fill one batch, so the first goes early even when they
// share a link and end together.
func (f *Forwarder) Forward(stored Batch, lastOfCall bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.pending.IDs) == 0 || f.staged {
		f.pushTo = f.choosePushed()
	}
	f.bytes += stored.Bytes
	f.objects += len(stored.IDs)
	f.pending.Add(stored.Bytes, stored.IDs...)
	f.unpushed.Add(stored.Bytes, stored.IDs...)
	enough := BatchBytes
	if lastOfCall && (f.staged || len(f.pushTo) == 0) {
		enough = minBatchBytes
	}
	f.sendPending(enough)
}

// sendPending sends the pending batch if it has enough bytes. It needs mu.
func (f *Forwarder) sendPending(enough int) {
	// A stage's batch goes whole, as the backlog doesn't count those that many builders are still filling.
	if (f.unpushed.Full(minBatchBytes) && !f.staged) || f.pending.Full(enough) {
		f.push()
	}
	if !f.pending.Full(enough) {
		return
	}
	batch := f.pending
	f.pending = Batch{}

	chain := f.leader.chain()
	if len(chain) == 0 || f.leader.backlog.Load() >= maxBacklogs {
		return
	}
	var hops []hop
	for _, m := range chain {
		window := f.window(m.ID)
		pushed := f.pushTo[m.ID] != nil
		owed := f.staged || !pushed
		if !owed || window.owed.TryAcquire(1) { // this also fails once SendTree is about to take over
			hops = append(hops, hop{m, window, pushed, owed})
		}
	}
	send := f.sendBatch
	if backlog := f.leader.backlog.Add(1); f.staged && (backlog <= fewBatches || len(f.pushTo) > 0) {
		send = f.sendToAll
	}
	f.leader.Go(func() {
		defer f.leader.backlog.Add(-1)
		send(batch, hops)
	})
}

// Unsent leaves out those of some objects that have been given to lanes already, or are about to be.
func (f *Forwarder) Unsent(ids []object.ID) []object.ID {
	f.mu.Lock()
	defer f.mu.Unlock()
	sent := map[object.ID]bool{}
	for _, window := range f.windows {
		for _, id := range slices.Concat(window.pushed, f.unpushed.IDs) {
			sent[id] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return sent[id] })
}

// choosePushed returns the far followers' lanes, if the upload is still young. Mirrors wait for those that the commit doesn't. It needs mu.
func (f *Forwarder) choosePushed() map[uint64]*bulkRoute {
	if f.bytes >= pushedBytes || (f.staged && f.leader.backlog.Load() >= pushedBacklog) {
		return nil
	}
	routes := map[uint64]*bulkRoute{}
	for _, m := range f.leader.chain() {
		if route := f.leader.bulkTo(m.ID); route != nil && !f.window(m.ID).failed.Load() {
			routes[m.ID] = route
		}
	}
	return routes
}

// push sends the unpushed objects to those followers. It needs mu.
func (f *Forwarder) push() {
	for follower, route := range f.pushTo {
		f.window(follower).pushed = append(f.window(follower).pushed, f.unpushed.IDs...)
		f.leader.pushBulk(route, f.unpushed.IDs, f.window(follower).departed)
	}
	f.unpushed = Batch{}
}

// sendBatch takes one batch down the chain. Each follower is told of it only once
// the one before holds it, so none has cause to turn to the leader. A stage's
// batch goes round one that has stalled, as no tree follows it until it has arrived.
func (f *Forwarder) sendBatch(batch Batch, hops []hop) {
	var sending sync.WaitGroup
	defer sending.Wait()
	leader := f.leader.Members.Self
	from := []uint64{leader}
	for _, hop := range hops {
		var holds atomic.Bool
		ended := make(chan struct{})
		sources := from
		sending.Go(func() {
			defer close(ended)
			holds.Store(f.sendHop(batch, hop, Request{From: sources}) == nil)
		})
		if f.staged {
			f.leader.progressOf(hop.to.ID).await(ended)
		} else {
			<-ended
		}
		if holds.Load() {
			from = []uint64{hop.to.ID, leader}
		}
	}
}

// sendToAll is sendBatch for an idle leader. Its connections are cold, so each hop of the chain would take many round trips.
func (f *Forwarder) sendToAll(batch Batch, hops []hop) {
	var sending sync.WaitGroup
	defer sending.Wait()
	request := Request{From: []uint64{f.leader.Members.Self}, ObjectBytes: batch.Bytes / len(batch.IDs)}
	for _, hop := range hops {
		sending.Go(func() { _ = f.sendHop(batch, hop, request) }) // its window notes a failure
	}
}

// sendHop adds a batch to a request, and has a follower carry that out.
func (f *Forwarder) sendHop(batch Batch, hop hop, request Request) (err error) {
	if hop.owed {
		defer hop.window.owed.Release(1)
	}
	defer func() {
		if err != nil {
			hop.window.failed.Store(true)
		}
	}()
	request.Upload = f.upload
	request.Objects = batch.IDs
	if hop.pushed {
		request.Pushed = batch.IDs
		request.PushedBytes = batch.Bytes
		return hop.window.departed.announce(f.sending, hop.to, request, f.send)
	}
	if err := hop.window.inFlight.Acquire(f.queueing, 1); err != nil {
		return err
	}
	defer hop.window.inFlight.Release(1)
	if !f.staged {
		return f.send(f.sending, hop.to, request)
	}
	shared := f.leader.stagedWindow(hop.to.ID)
	if err := shared.Acquire(f.queueing, 1); err != nil {
		return err
	}
	defer shared.Release(1)
	f.leader.Priority.Wait(f.queueing)
	return f.send(f.sending, hop.to, request)
}

// send returns once a follower has a batch.
func (f *Forwarder) send(ctx context.Context, to consensus.Member, request Request) error {
	if !f.staged {
		return f.leader.send(ctx, to, request)
	}
	request.Staged = true
	return f.leader.progressOf(to.ID).track(func() error { return f.leader.send(ctx, to, request) })
}

func (l *Leader) progressOf(follower uint64) *progress {
	found, _ := l.progress.LoadOrStore(follower, &progress{priority: l.Priority})
	return found.(*progress)
}

// stagedWindow counts the batches of all uploads to stages that are on their way to a follower.
func (l *Leader) stagedWindow(follower uint64) *semaphore.Weighted {
	size := min(max(int64(l.roundTrip(follower)/stagedEvery), minStaged), maxStaged)
	found, _ := l.staged.LoadOrStore([2]uint64{follower, uint64(size / minStaged)}, semaphore.NewWeighted(size))
	return found.(*semaphore.Weighted)
}

// window needs mu.
func (f *Forwarder) window(follower uint64) *window {
	if f.windows[follower] == nil {
		// A batch takes two round trips: the request, and the fetch within it.
		size := int64(2 * f.leader.roundTrip(follower).Seconds() * linkRate / BatchBytes)
		f.windows[follower] = &window{inFlight: semaphore.NewWeighted(min(max(size, minInFlight), maxInFlight)), owed: semaphore.NewWeighted(maxBacklog), departed: newDepartures()}
	}
	return f.windows[follower]
}

// SendTree has the followers fetch what they still lack of a tree. newNodes are
// manifest nodes that the leader made for it, and takedowns is [Request.Takedowns].
//
// It returns nil once enough followers for a quorum hold the tree. The others
// go on for a little after ctx ends.
func (f *Forwarder) SendTree(ctx context.Context, tree object.ID, newNodes []object.ID, takedowns uint64) error {
	return f.sendTree(ctx, Request{Tree: tree, Takedowns: takedowns}, newNodes, false)
}

// SendStage is SendTree for a stage's next tree.
func (f *Forwarder) SendStage(ctx context.Context, next, last object.ID, newNodes []object.ID, takedowns uint64) error {
	return f.sendTree(ctx, Request{Tree: next, Extends: last, Takedowns: takedowns}, newNodes, false)
}

// SendTreeAhead is SendTree for a tree that has little new content besides the upload, to followers that have room.
// A far follower counts as soon as all of that is on its way, so that the entry crosses with the last of it, and not a round trip later.
func (f *Forwarder) SendTreeAhead(ctx context.Context, tree object.ID, newNodes []object.ID, takedowns uint64) error {
	return f.sendTree(ctx, Request{Tree: tree, Takedowns: takedowns}, newNodes, true)
}

func (f *Forwarder) sendTree(ctx context.Context, common Request, newNodes []object.ID, ahead bool) error {
	leader := f.leader.Members.Self
	sending := withGrace(f.term, ctx)
	chain, needed := f.leader.quorum()
	last := f.stopBatches()
	bytes, objects := f.size()
	common.Upload, common.UploadBytes, common.Objects = f.upload, uint64(bytes), slices.Concat(last.IDs, newNodes)

	results := make(chan bool, len(chain))
	failures := make(chan error, len(chain))
	from := []uint64{leader}
	for _, m := range chain {
		var once sync.Once
		report := func(holds bool) { once.Do(func() { results <- holds }) }
		request := common
		pushed, departed := f.pushedTo(m.ID)
		request.Pushed, request.From = pushed, from
		if len(pushed) > 0 {
			request.PushedBytes = last.Bytes
		}
		if route := f.leader.bulkTo(m.ID); route != nil && len(newNodes) <= PushNodes {
			f.leader.pushBulk(route, newNodes, departed)
			request.Pushed = slices.Concat(pushed, newNodes)
			if ahead && objects > 0 && len(pushed) == objects {
				go func() {
					if departed.await(sending, len(request.Pushed)) {
						report(true)
					}
				}()
			}
		}
		from = []uint64{m.ID, leader}
		go func() {
			// Its batches get a moment to arrive, or its fetch of the tree would ask for the same objects.
			moment, cancel := context.WithTimeout(sending, chainWait+4*f.leader.roundTrip(m.ID))
			f.awaitBatches(moment, m.ID)
			cancel()
			err := departed.announce(sending, m, request, f.leader.send)
			if err != nil {
				failures <- err
			}
			report(err == nil)
		}()
	}
	if peer.AwaitQuorum(ctx, results, len(chain), needed) {
		return nil
	}
	reason := "too few origin nodes can store it"
	for range len(failures) {
		reason += fmt.Sprint("; ", <-failures)
	}
	return &control.RetryError{Reason: reason} // the followers' errors are not this node's disk's
}

func (f *Forwarder) size() (bytes, objects int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bytes, f.objects
}

func (f *Forwarder) pushedTo(follower uint64) ([]object.ID, *departures) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.window(follower).pushed, f.window(follower).departed
}

// stopBatches returns the objects that are in no batch yet. The backlog gets a moment
// to pass down the chain. What is left of it then is dropped in favour of the tree's
// fetch, which can go round a slow follower.
func (f *Forwarder) stopBatches() Batch {
	time.AfterFunc(chainWait/2, f.dropBacklog)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.push()
	last := f.pending
	f.pending = Batch{}
	return last
}

// Drain returns once enough followers for a quorum have had every batch, or too many have failed. It then gives the
// others a while, since if this node died, every publish would wait until one of those had caught up.
func (f *Forwarder) Drain(ctx context.Context, waitsForStragglers func() (end func())) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f.mu.Lock()
	f.sendPending(minBatchBytes)
	f.mu.Unlock()
	began := time.Now()
	chain, needed := f.leader.quorum()
	results := make(chan bool, len(chain))
	ended := map[uint64]chan struct{}{}
	for _, m := range chain {
		done := make(chan struct{})
		ended[m.ID] = done
		go func() {
			defer close(done)
			results <- f.awaitBatches(ctx, m.ID)
		}()
	}
	if !peer.AwaitQuorum(ctx, results, len(chain), needed) {
		return
	}
	defer waitsForStragglers()()
	enough := time.AfterFunc(min(max(stragglerFactor*time.Since(began), minStraggling), maxStraggling), cancel)
	defer enough.Stop()
	for _, m := range chain {
		f.leader.progressOf(m.ID).await(ended[m.ID])
	}
}

// awaitBatches waits until a follower is owed none, and reports whether they all arrived.
func (f *Forwarder) awaitBatches(ctx context.Context, follower uint64) bool {
	f.mu.Lock()
	window := f.window(follower)
	f.mu.Unlock()
	// The whole semaphore is free only when nothing is owed.
	if window.owed.Acquire(ctx, maxBacklog) != nil {
		return false
	}
	window.owed.Release(maxBacklog)
	return !window.failed.Load()
}
