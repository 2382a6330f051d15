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
}

func (f *fenced) Begin(ctx context.Context) (control.Ticket, error) {
	ticket, err := f.Origin.Begin(ctx)
	if err != nil || ticket.Doubt == nil || f.hasJustAsked(*ticket.Doubt) {
		return ticket, err
	}
	// This runs beside the upload, and may outlast it and its context.
	f.asking.Go(func() { f.learn(ticket.Doubt.Ask(context.WithoutCancel(ctx), f.chain)) })
	return ticket, nil
}

// hasJustAsked reports whether a doubt needs no asking. If it does, that is noted as done.
func (f *fenced) hasJustAsked(doubt control.Doubt) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if doubt.KeySeq == f.askedSeq && time.Since(f.askedAt) < askAgainAfter {
		return true
	}
	if !doubt.Recent {
		f.askedAt = time.Now()
		f.askedSeq = doubt.KeySeq
	}
	return false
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
	return f.Origin.Publish(ctx, request, changes)
}
