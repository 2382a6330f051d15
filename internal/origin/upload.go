package origin

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
)

func (n *node) begin(ctx context.Context, from control.Caller, _ control.None) (control.Ticket, error) {
	grant, err := n.admitConfirmed(ctx, from, credential.Publisher)
	if err != nil {
		return control.Ticket{}, err
	}
	doubt := n.doubt()
	n.mu.RLock()
	defer n.mu.RUnlock()
	head := n.state.Head()
	return control.Ticket{
		ID: n.state.NewRequestID(), Version: head.Version, Root: head.Note, Publisher: grant.Name, Prefixes: grant.Prefixes,
		Doubt: doubt, Unfolds: true,
	}, n.state.MayPublish(from.Identity)
}

// receive admits one call of an upload, and shields the objects that it touches.
func (n *node) receive(ctx context.Context, from control.Caller, request string) (t *term, end func(), err error) {
	t, _, err = n.admit(ctx, from, credential.Publisher)
	if err == nil {
		err = state.CheckRequestID(request)
	}
	if err != nil {
		return nil, nil, err
	}
	free, err := n.uploading.take(ctx, from.Identity)
	if err != nil {
		return nil, nil, err
	}
	pause := n.leases.use(uploadName(from.Identity, request))
	return t, func() { pause(); free() }, nil
}

func (n *node) held(ctx context.Context, from control.Caller, request string, ids []object.ID) ([]bool, error) {
	_, end, err := n.receive(ctx, from, request)
	if err != nil {
		return nil, err
	}
	defer end()
	held := make([]bool, len(ids))
	for i, id := range ids {
		if held[i], err = n.store.Has(id); err != nil {
			return nil, err
		}
		from.Progress.Add(1)
	}
	return held, nil
}

func (n *node) upload(ctx context.Context, from control.Caller, request string, records iter.Seq2[object.Record, error]) error {
	t, end, err := n.receive(ctx, from, request)
	if err != nil {
		return err
	}
	defer end()
	name := uploadName(from.Identity, request)
	return n.escalate(ctx, name, n.takeIn(name, records, n.intake(t, name).forward))
}

// takeIn verifies and stores records, and passes on their IDs a few at a time.
func (n *node) takeIn(upload string, records iter.Seq2[object.Record, error], pass func(stored parcel, last bool)) (err error) {
	plain := object.BorrowBuffer()
	defer plain.Return()
	w := n.store.NewWriter()
	var taken parcel
	flush := func(last bool) error {
		n.leases.receive(upload, taken.bytes)
		err := w.Flush()
		if err == nil {
			pass(taken, last)
		}
		taken = parcel{}
		return err
	}
	defer func() { err = cmp.Or(flush(true), err) }()
	for record, err := range records {
		if err == nil && taken.bytes == 0 {
			err = n.checkShare(upload)
		}
		var o object.Object
		if err == nil {
			o, err = record.VerifyInto(plain[:])
		}
		if err == nil {
			err = w.Put(o)
		}
		if err != nil {
			return err
		}
		taken = taken.with(len(record.Data), record.ID)
		if taken.reaches(parcelBytes / 4) {
			if err := flush(false); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *node) foretell(ctx context.Context, from control.Caller, request string, leaves []control.Leaf) error {
	t, _, err := n.admit(ctx, from, credential.Publisher)
	// A hint may come after its publish is decided, so it opens no lease.
	if name := uploadName(from.Identity, request); err == nil && n.leases.unfinished(name) {
		n.intake(t, name).foretell(leaves)
	}
	return err
}

func (n *node) settle(ctx context.Context, from control.Caller, request string) (control.Settlement, error) {
	_, end, err := n.receive(ctx, from, request)
	if err != nil {
		return control.Settlement{}, err
	}
	defer end()
	result := n.propose(state.Command{By: from.Identity, Settle: request})
	if result.Landed { // otherwise the next run may want what was uploaded
		n.leases.drop(uploadName(from.Identity, request))
	}
	return result.Settlement, result.Err
}

// reportProgress tells a caller whenever work has changed, until stop is called.
func reportProgress(to control.Caller, work func() uint64) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	last := work()
	watching.Go(func() {
		every(ctx, 200*time.Millisecond, func() {
			if now := work(); now != last {
				last = now
				to.Progress.Add(1)
			}
		})
	})
	return func() { cancel(); watching.Wait() }
}
