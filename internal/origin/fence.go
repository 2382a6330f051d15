package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// Nodes that a recovery couldn't reach may come back, elect a leader and carry
// on as if nothing had happened. Whatever they acknowledged would be lost.
//
// The recovery's key list fences them off. The root key signed it, so it can be
// believed whoever brings it: the recovery itself, a publisher, a peer, or any
// server that a node asks. A node that has seen it never again votes for,
// decides or offers anything.

const (
	// fenceKey holds that key list in the store's metadata.
	fenceKey = "fence"
	// A recovery takes a member out of the cluster, unless it starts from a
	// backup. So nodes ask around often only while a member is absent.
	askWhileAbsent = time.Second
	askOtherwise   = 10 * time.Second
	// mirrorsAsked is how many are picked for each round.
	mirrorsAsked = 3
	// recentAbsence is how long an absence counts as [control.Doubt.Recent]. It covers an election.
	recentAbsence = 3 * time.Second
)

// A fence holds the key list of the latest recovery that a node has heard of.
type fence struct {
	replica *replica
	members *peer.Membership

	saving sync.Mutex
	latest atomic.Pointer[recoveryProof]
	// allInTouch is when no member was last seen to be absent, or nil.
	allInTouch atomic.Pointer[time.Time]
}

type recoveryProof struct {
	list trust.KeyList
	note []byte
}

// newFence restores what an earlier run had heard.
func newFence(r *replica, members *peer.Membership) *fence {
	f := &fence{replica: r, members: members}
	note, _ := r.store.Meta(fenceKey) // the store is open
	if list, err := r.first.OpenKeyList(note); err == nil {
		f.latest.Store(&recoveryProof{list, note})
	}
	return f
}

// observe takes note of a signed key list, if it is of a later epoch than
// any that this node knows. It ignores anything else.
func (f *fence) observe(note []byte) {
	if len(note) == 0 {
		return
	}
	list, err := f.replica.first.OpenKeyList(note)
	if err != nil || list.Epoch() <= f.replica.keys().Latest().Epoch() {
		return
	}
	f.saving.Lock()
	defer f.saving.Unlock()
	if known := f.latest.Load(); known != nil && known.list.Epoch() >= list.Epoch() {
		return
	}
	f.latest.Store(&recoveryProof{list, note})
	if err := f.replica.store.SetMeta(fenceKey, note); err != nil {
		f.replica.log.Warn("can't save the news of a recovery; after a restart this node must hear it again", "error", err)
	}
}

// check returns an error that sends callers elsewhere, if a recovery has
// replaced this node's cluster.
func (f *fence) check() error {
	proof := f.latest.Load()
	if proof == nil {
		return nil
	}
	// An empty state is of no epoch yet: it may be about to join the new cluster.
	if !view(f.replica, (*state.State).Founded) {
		return nil
	}
	if f.replica.keys().Latest().Epoch() >= proof.list.Epoch() {
		f.latest.CompareAndSwap(proof, nil) // so that the log's messages never wait for the state's lock
		return nil
	}
	return &control.RetryError{Reason: fmt.Sprintf("this node was left behind when the origin was recovered (key list %d): "+
		"stop it, and add it again with slipway member add and an empty folder", proof.list.Seq)}
}

// keyList returns the proof that this node has been left behind, or nil.
func (f *fence) keyList() []byte {
	if proof := f.latest.Load(); proof != nil && f.check() != nil {
		return proof.note
	}
	return nil
}

// guardMessages keeps the log's messages from a node that may not vote. One that was left
// behind would otherwise make a majority for a member that has yet to hear of the recovery.
func guardMessages(mayVote func() error, messages http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = guardedBody{r.Body, mayVote}
		messages.ServeHTTP(w, r)
	})
}

// A guardedBody is a stream of messages that goes unheard once the node may not vote.
type guardedBody struct {
	io.ReadCloser
	mayVote func() error
}

func (b guardedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if refusal := b.mayVote(); refusal != nil {
		_, _ = io.Copy(io.Discard, b.ReadCloser) // until the sender gives up, or it would dial again at once
		return 0, refusal
	}
	return n, err
}

// serve serves [control.Fence].
func (f *fence) serve(_ context.Context, _ control.Caller, note []byte) (control.None, error) {
	f.observe(note)
	return control.None{}, nil
}

// watch asks other servers for news of a recovery. Once there is
// some, it keeps telling the other members.
func (f *fence) watch(ctx context.Context) {
	warn := warnOnce(f.replica.log, "this node has stopped working")
	var asked time.Time
	for delay.For(ctx, askWhileAbsent) {
		if !f.missesMember() {
			f.allInTouch.Store(new(time.Now()))
		}
		if f.check() == nil && (f.missesMember() || time.Since(asked) >= askOtherwise) {
			asked = time.Now()
			f.ask(ctx, slices.Concat(f.serversToAsk()))
		}
		if err := f.check(); err != nil {
			warn(ctx, err)
			f.tellMembers(ctx)
		}
	}
}

func (f *fence) ask(ctx context.Context, urls []string) {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	chain := f.replica.keys()
	client := f.replica.peers.Public(f.memberURLs())
	defer client.CloseIdleConnections()
	var asking sync.WaitGroup
	for _, url := range urls {
		asking.Go(func() { f.observe(f.laterKeyList(ctx, wire.NewClient(url, client), chain)) })
	}
	asking.Wait()
}

// laterKeyList returns a server's newest key list, if that may be news to chain. A
// recovery that missed a rotation has a list whose number is already in chain.
func (f *fence) laterKeyList(ctx context.Context, server *wire.Client, chain *trust.Chain) []byte {
	if note := server.LastKeyList(ctx, chain, chain.Seq()); note != nil || !f.missesMember() {
		return note
	}
	head, err := server.Head(ctx, false)
	if err != nil {
		return nil
	}
	root, err := trust.ParseRoot(head.Root)
	if err != nil || trust.Epoch(root.Version) <= chain.Latest().Epoch() {
		return nil
	}
	note, _ := server.KeyList(ctx, head.KeySeq) // asked again next time
	return note
}

func (f *fence) tellMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	proof := f.latest.Load()
	var telling sync.WaitGroup
	for _, m := range f.members.Status().Members {
		if proof != nil && m.ID != f.members.Self {
			telling.Go(func() { _, _ = control.Fence.Do(ctx, f.replica.peers.Control(m.Member), proof.note) }) // told again next time
		}
	}
	telling.Wait()
}

// serversToAsk returns the URLs of the servers that might know of a recovery: the
// absent members, and a few mirrors picked at random.
func (f *fence) serversToAsk() (origins, mirrors []string) {
	for _, m := range f.members.Status().Members {
		if !m.Reachable {
			origins = append(origins, "http://"+peer.ToPublic(m.Member).Address)
		}
	}
	listed := f.replica.board.State().Mirrors.Mirrors
	for _, i := range rand.Perm(len(listed))[:min(len(listed), mirrorsAsked)] {
		mirrors = append(mirrors, listed[i].URL)
	}
	return origins, mirrors
}

func (f *fence) memberURLs() (urls []string) {
	for _, m := range f.members.Status().Members {
		urls = append(urls, "http://"+peer.ToPublic(m.Member).Address)
	}
	return urls
}

func (f *fence) missesMember() bool {
	for _, m := range f.members.Status().Members {
		if !m.Reachable {
			return true
		}
	}
	return false
}

// doubt tells a publisher whom to ask, since it may reach servers that this
// node can't. It is nil while every member is in touch.
func (f *fence) doubt() *control.Doubt {
	absent, mirrors := f.serversToAsk()
	if len(absent) == 0 {
		return nil
	}
	doubt := &control.Doubt{KeySeq: f.replica.keys().Seq(), Absent: absent, Mirrors: mirrors, Members: f.memberURLs()}
	last := f.allInTouch.Load()
	doubt.Recent = last != nil && time.Since(*last) < recentAbsence
	return doubt
}

// withDoubt adds this node's doubt to an error that has a publisher wait for a leader, so that both waits pass together.
// The node must be proven, or its list of mirrors may be old.
func (f *fence) withDoubt(err error) error {
	retry, waits := errors.AsType[*control.RetryError](err)
	if !waits {
		return err
	}
	doubting := *retry
	doubting.Doubt = f.doubt()
	return &doubting
}
