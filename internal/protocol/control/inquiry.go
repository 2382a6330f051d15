package control

import (
	"cmp"
	"context"
	"errors"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// How long servers have to tell of a recovery. Only a silent one costs that much.
const (
	// AskTimeout is what a server gets to connect, and then again, beside the time of its link, to answer.
	AskTimeout = firstReplyTimeout
	// RecentAskTimeout is for a member that was in touch seconds ago, and so can't have been recovered before that.
	RecentAskTimeout = 500 * time.Millisecond
	// slowLinkTimeout is how long after a call began its reply is held for an absent member that took the connection.
	// A paused node does that too, so this is all that the 5 s of a publish can spare. The call's own work fits in it.
	slowLinkTimeout = 4 * time.Second
	// silenceLife is how long a server's silence counts, so that one call doesn't wait for it both before and after.
	silenceLife = AskTimeout
	// drawLife is how long the same mirrors are asked. One random draw is as good as another, and each may have a silent one.
	drawLife = 10 * time.Second
)

// An inquirer looks into leaders' doubts, and keeps the newest key list that it has come across.
type inquirer struct {
	keys *trust.Chain // for the root key; with none it asks nobody

	running context.Context // ends when the client is closed
	keySeq  atomic.Uint64   // of the last ticket; zero if there is none, or it didn't say

	mu        sync.Mutex
	known     *signedKeyList
	questions map[topic]*question
	mirrors   []string
	drawn     time.Time
}

type signedKeyList struct {
	trust.KeyList
	note []byte
}

// A topic is whether a server has a key list after keySeq.
type topic struct {
	server string
	keySeq uint64
}

type question struct {
	began    time.Time
	overdue  chan struct{} // closed if it outlasts AskTimeout
	ended    chan struct{}
	gaveUpAt time.Time // zero if the server answered or refused; read it only once it has ended
	// silentUntil is the gaveUpAt of the question before.
	silentUntil time.Time
}

// renewed returns the question if it is open, and otherwise the next: the server may have been recovered since.
func (q *question) renewed() (_ *question, isNew bool) {
	next := &question{began: time.Now(), overdue: make(chan struct{}), ended: make(chan struct{})}
	if q == nil {
		return next, true
	}
	select {
	case <-q.ended:
		next.silentUntil = q.gaveUpAt
		return next, true
	default:
		return q, false
	}
}

// Learn takes note of a signed key list. The newest goes with each publish, and stops nodes
// that a recovery has replaced, or that have lost a rotation.
func (c *Client) Learn(keyList []byte) { c.news.learn(keyList) }

func (i *inquirer) learn(note []byte) {
	list, genuine := i.open(note)
	if !genuine || list.Seq == 1 {
		return
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.known == nil || cmp.Or(cmp.Compare(list.Epoch(), i.known.Epoch()), cmp.Compare(list.Seq, i.known.Seq)) > 0 {
		i.known = &signedKeyList{list, note}
	}
}

func (i *inquirer) open(note []byte) (_ trust.KeyList, genuine bool) {
	if i.keys == nil {
		return trust.KeyList{}, false
	}
	list, err := i.keys.OpenKeyList(note)
	return list, err == nil
}

// newest is nil while that is the first.
func (i *inquirer) newest() *signedKeyList {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.known
}

// A patience says how long to wait for an open question.
type patience int

const (
	untilOverdue patience = iota // before a change is sent
	untilEnded                   // before its reply is believed
)

// await reports whether a doubt's servers have had their time before the attempt ended. The doubt may be nil.
func (i *inquirer) await(try *attempt, doubt *Doubt, wait patience) bool {
	for _, q := range i.inquire(try, doubt) {
		if time.Since(q.silentUntil) < silenceLife {
			continue
		}
		var enough <-chan time.Time
		if doubt.Recent {
			enough = time.After(RecentAskTimeout - time.Since(q.began))
		}
		var overdue <-chan struct{}
		if wait == untilOverdue {
			overdue = q.overdue
		}
		select {
		case <-q.ended:
		case <-overdue:
		case <-enough:
		case <-try.ctx.Done():
			return false
		}
	}
	return true
}

// inquire returns an open question for each of a doubt's servers. It doesn't block.
func (i *inquirer) inquire(try *attempt, doubt *Doubt) (questions []*question) {
	if doubt == nil || i.keys == nil {
		return nil
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if time.Since(i.drawn) >= drawLife || len(doubt.Mirrors) > len(i.mirrors) {
		i.mirrors, i.drawn = doubt.Mirrors, time.Now()
	}
	guard := wire.Guard{Origins: slices.Concat(doubt.Members, doubt.Absent), Trusted: doubt.Absent}
	for _, server := range slices.Concat(doubt.Absent, i.mirrors) {
		about := topic{server, doubt.KeySeq}
		q, isNew := i.questions[about].renewed()
		if isNew {
			i.questions[about] = q
			var openUntil time.Time
			if slices.Contains(doubt.Absent, server) {
				openUntil = try.callBegan.Add(slowLinkTimeout)
			}
			go i.ask(q, about, guard, openUntil)
		}
		questions = append(questions, q)
	}
	return questions
}

// askLate asks a leader whose word is overdue, in case the next one misses it. If it has been paused, its
// slowLinkTimeout then passes while the call times out, and not after that. Nobody waits for this question unless a doubt names it.
func (i *inquirer) askLate(leader string) {
	about := topic{"http://" + leader, i.keySeq.Load()}
	if i.keys == nil || about.keySeq == 0 {
		return
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if q, isNew := i.questions[about].renewed(); isNew {
		i.questions[about] = q
		only := []string{about.server}
		go i.ask(q, about, wire.Guard{Origins: only, Trusted: only}, q.began.Add(slowLinkTimeout))
	}
}

// ask gives a server that takes the connection as long as its link needs, and at least until openUntil.
func (i *inquirer) ask(q *question, about topic, guard wire.Guard, openUntil time.Time) {
	defer close(q.ended)
	ctx, cancel := context.WithCancelCause(i.running)
	defer cancel(nil)
	var roundTrip atomic.Pointer[time.Duration] // nil until it connects
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		roundTrip.CompareAndSwap(nil, new(time.Since(q.began)))
	}})
	go func() {
		defer cancel(errSilent)
		delay.For(ctx, AskTimeout)
		if trip := roundTrip.Load(); trip != nil {
			const roundTrips = 3 // a handshake, the request, and one to spare
			delay.For(ctx, *trip*roundTrips)
			close(q.overdue)
			delay.For(ctx, time.Until(openUntil))
		}
	}()
	client := guard.Client()
	defer client.CloseIdleConnections()
	for note := range wire.NewClient(about.server, client).KeyListsAfter(ctx, i.keys, about.keySeq) {
		i.learn(note)
	}
	if errors.Is(context.Cause(ctx), errSilent) {
		q.gaveUpAt = time.Now()
	}
}
