package publish

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/trust"
)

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
	chain    *trust.Chain
	answered sync.Map // when each server last answered or refused, by URL

	mu     sync.Mutex
	newest trust.KeyList
	proof  []byte     // its note; nil while it is the first
	early  []*inquiry // made while the origin had no leader
	last   *inquiry   // for a ticket
	heeded []heeded   // by the next request
	sent   string     // the id of the last request
}

func (f *fenced) BeginNamed(ctx context.Context, name string) (control.Ticket, error) {
	return f.BeginWith(ctx, control.Opening{Name: name})
}

func (f *fenced) BeginWith(ctx context.Context, opening control.Opening) (control.Ticket, error) {
	background := context.WithoutCancel(ctx) // inquiries run beside the upload, and may outlast it
	f.OnDoubt(func(doubt control.Doubt) { f.inquireEarly(background, doubt) })
	ticket, err := f.Origin.BeginWith(ctx, opening)
	if err != nil {
		return ticket, err
	}
	f.heed(background, ticket.Doubt)
	return ticket, nil
}

// heed has a doubt, if there is one, looked into before the next reply is believed.
func (f *fenced) heed(ctx context.Context, doubt *control.Doubt) {
	if doubt == nil {
		return
	}
	q := f.inquire(ctx, *doubt)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heeded = append(f.heeded, heeded{q, doubt.Recent})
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

func (f *fenced) newestProof() []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.proof
}

// Publish sends the request after a brief wait, so that a silent server doesn't keep the change from the
// mirrors. But it believes no reply until the servers have had their full time. See journal/group-commit.md.
func (f *fenced) Publish(ctx context.Context, request control.Request, changes iter.Seq2[manifest.Change, error]) (control.Outcome, error) {
	f.mu.Lock()
	inquiries := slices.Clone(f.heeded)
	f.sent = request.ID
	f.mu.Unlock()
	for _, q := range inquiries {
		q.awaitBriefly()
	}
	if request.DryRun { // whose reply is shown as it comes
		awaitInFull(inquiries)
	}
	request.KeyList = f.newestProof()
	first, firstErr := f.send(ctx, request, changes)
	awaitInFull(f.inquiries())
	news := f.newestProof()
	if bytes.Equal(news, request.KeyList) || request.DryRun {
		return first, firstErr
	}

	// The true origin repeats its answer. Nodes that were left behind stop, and the request goes on to it.
	request.KeyList = news
	outcome, err := f.send(ctx, request, changes)
	_, refused := errors.AsType[control.Decided](err)
	mayHaveLanded := firstErr == nil || errors.Is(firstErr, fail.ErrUnknownOutcome)
	if err != nil && mayHaveLanded && !refused && !errors.Is(err, control.ErrIncomplete) {
		return control.Outcome{}, fail.As(fail.ErrUnknownOutcome, "the publish went to nodes that lacked the newest key list, and may or may not have been saved: %v", err)
	}
	return outcome, err
}

// send heeds a new leader's doubt too. One that gives no ticket in time is sent no content, and is asked again before it is believed.
func (f *fenced) send(ctx context.Context, request control.Request, changes iter.Seq2[manifest.Change, error]) (control.Outcome, error) {
	resend := request.OnNewLeader
	var ticketErr error
	request.OnNewLeader = func(ctx context.Context) {
		_, ticketErr = f.BeginWith(ctx, control.Opening{Quick: true})
		if ticketErr == nil && resend != nil {
			resend(ctx)
		}
	}
	outcome, err := f.Origin.Publish(ctx, request, changes)
	if err != nil {
		return outcome, err
	}
	f.heed(ctx, outcome.Doubt)
	if ticketErr == nil || request.DryRun {
		return outcome, nil
	}
	if err := f.askAround(ctx); err != nil {
		return control.Outcome{}, fail.As(fail.ErrUnknownOutcome, "the publish may or may not have been saved: %v", err)
	}
	return outcome, nil
}

func (f *fenced) inquiries() []heeded {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.heeded)
}

// Settle asks about a recovery first, as a publish does: an earlier run may have ended between its request and the servers' answers.
func (f *fenced) Settle(ctx context.Context, request string) (control.Outcome, bool, error) {
	f.mu.Lock()
	asked := request == f.sent
	f.mu.Unlock()
	if !asked {
		if err := f.askAround(ctx); err != nil {
			return control.Outcome{}, false, err
		}
	}
	return f.SettleWith(ctx, request, f.newestProof())
}

// askAround gives the servers that the leader misses their full time.
func (f *fenced) askAround(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if _, err := f.BeginNamed(ctx, ""); errors.Is(err, fail.ErrUnavailable) { // an origin that has stopped publishing still settles
		return err
	}
	awaitInFull(f.inquiries())
	return nil
}
