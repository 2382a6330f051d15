package publish

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/trust"
)

// askAgainAfter covers a change of leader. A publish that begins again sooner has just had its
// answers, and a silent member would hold it up a second time.
const askAgainAfter = 10 * time.Second

// Fenced guards against publishing to an old cluster that a recovery has replaced. If chain, one of
// keyLists or a server that this machine reaches, knows of the recovery, each publish carries the signed
// key list that proves it. A node of the old cluster then stops, and the publisher tries the
// other nodes. The list of a rotation likewise stops an origin that has lost it.
func Fenced(origin Origin, chain *trust.Chain, keyLists ...[]byte) Origin {
	f := &fenced{Origin: origin, chain: chain, newest: chain.Through(1).Latest()}
	f.learn(chain.Note(chain.Seq()))
	for _, note := range keyLists {
		f.learn(note)
	}
	return f
}

type fenced struct {
	Origin
	chain  *trust.Chain
	asking sync.WaitGroup

	mu     sync.Mutex
	newest trust.KeyList
	proof  []byte // its note; nil while it is the first
	// askedAt is when the servers were last given their full time to show a list after askedSeq.
	askedAt  time.Time
	askedSeq uint64
	answered chan struct{} // closed once they have, or that time is up
}

func (f *fenced) BeginNamed(ctx context.Context, name string) (control.Ticket, error) {
	return f.BeginWith(ctx, control.Opening{Name: name})
}

func (f *fenced) BeginWith(ctx context.Context, opening control.Opening) (control.Ticket, error) {
	ticket, err := f.Origin.BeginWith(ctx, opening)
	if err == nil && ticket.Doubt != nil {
		// This runs beside the upload, and may outlast it and its context.
		f.ask(context.WithoutCancel(ctx), *ticket.Doubt)
	}
	return ticket, err
}

// ask gives the servers their full time once, however often a publish begins, so that its waits don't add up.
// A recent doubt has the next request wait only briefly, and a later one for the rest of that time.
func (f *fenced) ask(ctx context.Context, doubt control.Doubt) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if doubt.KeySeq != f.askedSeq || time.Since(f.askedAt) >= askAgainAfter {
		f.askedAt = time.Now()
		f.askedSeq = doubt.KeySeq
		answered := make(chan struct{})
		f.answered = answered
		full := doubt
		full.Recent = false
		go func() {
			defer close(answered)
			f.learn(full.Ask(ctx, f.chain))
		}()
		if doubt.Recent {
			f.asking.Go(func() { f.learn(doubt.Ask(ctx, f.chain)) })
		}
	}
	if answered := f.answered; !doubt.Recent {
		f.asking.Go(func() { <-answered })
	}
}

func (f *fenced) learn(note []byte) {
	list, err := f.chain.OpenKeyList(note)
	if err != nil || len(note) > control.MaxKeyList {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if cmp.Or(cmp.Compare(list.Epoch(), f.newest.Epoch()), cmp.Compare(list.Seq, f.newest.Seq)) > 0 {
		f.newest = list
		f.proof = note
	}
}

func (f *fenced) Publish(ctx context.Context, request control.Request, changes iter.Seq2[manifest.Change, error]) (control.Outcome, error) {
	f.asking.Wait()
	f.mu.Lock()
	request.KeyList = f.proof
	f.mu.Unlock()

	// A new leader may lack the upload, and have the publish begin again. Its doubt's time can run meanwhile.
	var early sync.WaitGroup
	defer early.Wait()
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	request.OnRetry = sync.OnceFunc(func() {
		early.Go(func() { _, _ = f.BeginWith(asking, control.Opening{Quick: true}) })
	})
	return f.Origin.Publish(ctx, request, changes)
}
