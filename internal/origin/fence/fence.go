// Package fence stops the nodes that a recovery has left behind.
package fence

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// Nodes that a recovery couldn't reach may come back, elect a leader and carry
// on as if nothing had happened. Whatever they acknowledged would be lost.
//
// The recovery's key list fences them off. The root key signed it, so it can be
// believed whoever brings it: the recovery itself, a publisher, a peer, a mirror, or any
// server that a node asks. A node that has seen it never again votes for,
// decides or offers anything.

const (
	// A recovery takes a member out of the cluster, unless it starts from a
	// backup. So nodes ask around often only while a member is absent.
	askWhileAbsent = time.Second
	askOtherwise   = 10 * time.Second
	// mirrorsAsked is how many are picked for each round.
	mirrorsAsked = 3
	// recentAbsence is how long an absence counts as [control.Doubt.Recent]. It covers an election.
	recentAbsence = 3 * time.Second
)

// Node is what a Fence needs of its origin node.
type Node struct {
	Store   *store.Store
	Board   *bulletin.Board
	Members *peer.Membership
	Peers   *peer.Clients
	Log     *slog.Logger
	// First is the chain as far as key list 1.
	First *trust.Chain
	// These read the agreed state.
	Keys           func() *trust.Chain
	Founded        func() bool
	GrantedMirrors func() map[string]bool
}

// A Fence holds the key list of the latest recovery that a node has heard of.
type Fence struct {
	node Node

	notice    *Notice
	witnesses witnesses
	released  atomic.Pointer[Release]
}

// New restores what an earlier run had heard.
func New(node Node) *Fence {
	f := &Fence{node: node, notice: OpenNotice(node.Store, node.First)}
	f.loadWitnesses()
	return f
}

// Observe takes note of a signed key list, if it is of a later epoch than
// this node's. It ignores anything else.
func (f *Fence) Observe(note []byte) {
	if len(note) == 0 {
		return
	}
	if isNew, err := f.notice.Take(note, f.node.Keys().Latest().Epoch()); isNew && err != nil {
		f.node.Log.Warn("can't save the news of a recovery; after a restart this node must hear it again", "error", err)
	}
}

// Check returns an error that sends callers elsewhere, if a recovery has
// replaced this node's cluster.
func (f *Fence) Check() error {
	proof := f.notice.latest.Load()
	if proof == nil {
		return nil
	}
	// An empty state is of no epoch yet: it may be about to join the new cluster.
	if !f.node.Founded() {
		return nil
	}
	if f.node.Keys().Latest().Epoch() >= proof.Epoch() {
		f.notice.latest.CompareAndSwap(proof, nil) // so that the log's messages never wait for the state's lock
		return nil
	}
	return &control.RetryError{Reason: fmt.Sprintf("this node was left behind when the origin was recovered (key list %d): %s", proof.Seq, f.advice())}
}

// KeyList returns the proof that this node has been left behind, or nil.
func (f *Fence) KeyList() []byte {
	if proof := f.notice.latest.Load(); proof != nil && f.Check() != nil {
		return proof.note
	}
	return nil
}

// GuardMessages keeps the log's messages from a node that may not vote. One that was left
// behind would otherwise make a majority for a member that has yet to hear of the recovery.
func GuardMessages(mayVote func() error, messages http.Handler) http.Handler {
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

// Serve serves [control.Fence].
func (f *Fence) Serve(_ context.Context, _ control.Caller, note []byte) (control.None, error) {
	f.Observe(note)
	return control.None{}, nil
}

// Watch asks other servers for news of a recovery. Once there is
// some, it keeps telling the other members.
func (f *Fence) Watch(ctx context.Context, warn func(context.Context, error)) {
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(func() { f.trackWitnesses(ctx) })
	others.Go(func() { f.askAboutContact(ctx) })
	var asked time.Time
	for delay.For(ctx, askWhileAbsent) {
		if f.Check() == nil && (f.MissesMember() || time.Since(asked) >= askOtherwise) {
			asked = time.Now()
			origins, mirrors := f.serversToAsk()
			if members := f.MemberURLs(); len(members) == 1 { // a recovery on another machine may have taken its address over
				origins = members
			}
			f.Ask(ctx, slices.Concat(origins, mirrors))
		}
		if err := f.Check(); err != nil {
			warn(ctx, err)
			f.tellMembers(ctx)
		}
	}
}

// Ask asks some servers for news of a recovery.
func (f *Fence) Ask(ctx context.Context, urls []string) {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	chain := f.node.Keys()
	client := f.node.Peers.Public(f.MemberURLs())
	defer client.CloseIdleConnections()
	var asking sync.WaitGroup
	for _, url := range urls {
		asking.Go(func() { f.Observe(f.laterKeyList(ctx, wire.NewClient(url, client), chain)) })
	}
	asking.Wait()
}

// laterKeyList returns a server's newest key list, if that may be news to chain. A
// recovery that missed a rotation has a list whose number is already in chain.
func (f *Fence) laterKeyList(ctx context.Context, server *wire.Client, chain *trust.Chain) []byte {
	if note := server.LastKeyList(ctx, chain, chain.Seq()); note != nil || !f.MissesMember() {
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

func (f *Fence) tellMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	proof := f.notice.latest.Load()
	var telling sync.WaitGroup
	for _, m := range f.node.Members.Status().Members {
		if proof != nil && m.ID != f.node.Members.Self {
			telling.Go(func() { _, _ = control.Fence.Do(ctx, f.node.Peers.Control(m.Member), proof.note) }) // told again next time
		}
	}
	telling.Wait()
}

// serversToAsk returns the URLs of the servers that might know of a recovery: the
// absent members, and a few mirrors picked at random.
func (f *Fence) serversToAsk() (origins, mirrors []string) {
	for _, m := range f.node.Members.Status().Members {
		if !m.Reachable {
			origins = append(origins, "http://"+peer.ToPublic(m.Member).Address)
		}
	}
	listed := f.node.Board.State().Mirrors.Mirrors
	for _, i := range rand.Perm(len(listed))[:min(len(listed), mirrorsAsked)] {
		mirrors = append(mirrors, listed[i].URL)
	}
	return origins, mirrors
}

// MemberURLs returns those of the public ports.
func (f *Fence) MemberURLs() (urls []string) {
	for _, m := range f.node.Members.Status().Members {
		urls = append(urls, "http://"+peer.ToPublic(m.Member).Address)
	}
	return urls
}

// MissesMember reports whether any is out of reach, as one that has been recovered would be.
func (f *Fence) MissesMember() bool {
	for _, m := range f.node.Members.Status().Members {
		if !m.Reachable {
			return true
		}
	}
	return false
}

// Doubt tells a publisher whom to ask, since it may reach servers that this
// node can't. It is nil while every member is in touch.
func (f *Fence) Doubt() *control.Doubt {
	absent, mirrors := f.serversToAsk()
	if len(absent) == 0 {
		return nil
	}
	doubt := &control.Doubt{KeySeq: f.node.Keys().Seq(), Absent: absent, Mirrors: mirrors, Members: f.MemberURLs()}
	a := f.witnesses.absence()
	doubt.Recent, doubt.Excused = a.age < recentAbsence, a.excused()
	return doubt
}

// WithDoubt adds this node's doubt to an error that has a publisher wait for a leader, so that both waits pass together.
// The node must be proven, or its list of mirrors may be old.
func (f *Fence) WithDoubt(err error) error {
	retry, waits := errors.AsType[*control.RetryError](err)
	if !waits {
		return err
	}
	doubting := *retry
	doubting.Doubt = f.Doubt()
	return &doubting
}
