package origin

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/possession"
	"github.com/harborline/slipway/internal/origin/priority"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/origin/succession"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// An upload's call holds about 2 MiB, and a publish up to 100. A publisher's further calls wait.
const (
	uploadsAtOnce   = 64
	hintsAtOnce     = 16
	publishesAtOnce = 8
)

// flushBytes is how much one call stores before it passes that on. It is less than
// a batch, since an upload's calls run side by side and fill each batch together.
const flushBytes = replication.BatchBytes / 4

// The uploadService stores a publisher's objects on the leader.
//
// A publisher gets a request ID from [publishService.begin]. Under that ID it asks
// which objects the leader has, and uploads the rest in many calls at once. All those
// calls are one upload, whose objects a lease keeps until [publishService.publish]
// has made them part of a version.
type uploadService struct {
	gateway     *gateway
	succession  *succession.Succession
	activity    *activity
	store       *store.Store
	leases      *lease.Table
	possession  *possession.Tracker
	stages      *stageReader
	metrics     *publishMetrics
	priority    *priority.Gate
	compressors *sync.Pool // of *object.Compressor
	calls       perPublisher
	hints       perPublisher // which are of use only if they overtake the uploads
}

// admit lets one call of an upload in, and keeps the objects that it stores or finds until end is called.
func (s *uploadService) admit(ctx context.Context, from control.Caller, request string) (leader *leaderState, grant control.Grant, end func(), err error) {
	leader, grant, err = s.gateway.admit(ctx, from, control.MayAdd)
	if err != nil {
		return nil, grant, nil, err
	}
	if err := state.CheckRequestID(request); err != nil {
		return nil, grant, nil, err
	}
	slot := s.calls.slotFor(from.Identity, state.IsForStage(request))
	stopReporting := s.activity.reportTo(from) // a farm's last builders wait for all the others
	err = slot.take(ctx)
	stopReporting()
	if err != nil {
		return nil, grant, nil, err
	}
	pause := s.leases.Use(lease.UploadName(from.Identity, request))
	return leader, grant, func() {
		pause()
		slot.release()
	}, nil
}

// has serves [control.Client.Missing]. The lease keeps what it finds, so the answer stays true.
func (s *uploadService) has(ctx context.Context, from control.Caller, request string, read func() ([]object.ID, error)) ([]bool, error) {
	leader, grant, end, err := s.admit(ctx, from, request)
	if err != nil {
		return nil, err
	}
	defer end()
	ids, err := read()
	if err != nil {
		return nil, err
	}
	name := lease.UploadName(from.Identity, request)
	s.leases.NoteObjects(name, ids...)
	held := make([]bool, len(ids))
	for i, id := range ids {
		held[i], err = s.store.Has(id)
		if err != nil {
			return nil, s.succession.OnUploadError(ctx, name, err)
		}
		from.Progress.Add(1)
	}
	s.possession.Hide(grant, name, ids, held, s.stages.mayRead(ctx, grant))
	if time.Since(leader.began) < inheritsFor {
		s.forwardHeld(leader.uploads.forwarders.get(name), ids, held)
	}
	return held, nil
}

// inheritsFor is how long a new leader expects the uploads that began under the last.
const inheritsFor = 5 * time.Second

// forwardHeld forwards the unpublished objects that an upload need not send. Another follower
// of the last leader may lack them, and would otherwise find that out a level of the tree at a time.
func (s *uploadService) forwardHeld(forwarder *replication.Forwarder, ids []object.ID, held []bool) {
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	var private []object.ID
	for i, id := range ids {
		if held[i] && !s.store.IsPublic(id) {
			private = append(private, id)
		}
	}
	for _, id := range forwarder.Unsent(private) { // some have come to this leader
		if record, err := s.store.Record(id, buffer[:]); err == nil { // the publish meets any error again
			forwarder.Forward(replication.Batch{IDs: []object.ID{id}, Bytes: len(record.Data)}, false)
		}
	}
	forwarder.Forward(replication.Batch{}, true)
}

// upload serves [control.Client.Upload].
func (s *uploadService) upload(ctx context.Context, from control.Caller, request string, records iter.Seq2[object.Record, error]) error {
	return s.receive(ctx, from, request, true, func(object.Getter) iter.Seq2[object.Record, error] { return records })
}

// uploadBlob is upload for what has come over lanes. A builder's small blobs would fill the followers' backlog if each were a batch.
func (s *uploadService) uploadBlob(ctx context.Context, from control.Caller, request string, records iter.Seq2[object.Record, error]) error {
	return s.receive(ctx, from, request, !state.IsForStage(request), func(object.Getter) iter.Seq2[object.Record, error] { return records })
}

// receive stores the records that a call brings, or makes from the objects that it may use. With endsBatch, they don't wait for others to fill a batch.
func (s *uploadService) receive(ctx context.Context, from control.Caller, request string, endsBatch bool, records func(usable object.Getter) iter.Seq2[object.Record, error]) error {
	leader, grant, end, err := s.admit(ctx, from, request)
	if err != nil {
		return err
	}
	defer end()
	name := lease.UploadName(from.Identity, request)
	arriving := records(s.possession.For(grant, name))
	afterFailover := time.Since(leader.began) < inheritsFor && leader.succeeds
	if state.IsForStage(request) {
		arriving = s.priority.Last(ctx, arriving)
	} else if !afterFailover { // when builders have waited for seconds already
		arriving = s.priority.First(arriving)
	}
	err = s.storeObjects(grant, name, arriving, leader.uploads.forwarders.get(name), endsBatch)
	err = s.succession.OnUploadError(ctx, name, err)
	if errors.Is(err, store.ErrFull) {
		s.metrics.countRefusal(err)
	}
	return err
}

// storeObjects verifies and stores records, and has them forwarded to the followers a few at a time.
func (s *uploadService) storeObjects(grant control.Grant, upload string, records iter.Seq2[object.Record, error], forwarder *replication.Forwarder, endsBatch bool) (err error) {
	plain := object.BorrowBuffer()
	defer plain.Return()
	w := s.store.NewWriter()
	var unflushed replication.Batch
	flush := func(last bool) error {
		batch := unflushed
		unflushed = replication.Batch{}
		s.leases.Charge(upload, batch.Bytes)
		if err := w.Flush(); err != nil {
			return err
		}
		s.possession.Note(grant, upload, batch.IDs...)
		forwarder.Forward(batch, last)
		return nil
	}
	defer func() { err = cmp.Or(flush(endsBatch), err) }() // what came before a failure needn't be sent again

	for record, err := range records {
		if err != nil {
			return err
		}
		if unflushed.Bytes == 0 {
			if err := s.leases.CheckQuota(upload); err != nil {
				return err
			}
		}
		verified, err := record.VerifyToStore(plain[:])
		if err != nil {
			return err
		}
		s.leases.NoteObjects(upload, record.ID)
		if err := w.Put(verified); err != nil {
			return err
		}
		unflushed.Add(len(record.Data), record.ID)
		if unflushed.Full(flushBytes) {
			if err := flush(false); err != nil {
				return err
			}
		}
	}
	return nil
}

// hintLeaves serves [control.Client.HintLeaves].
func (s *uploadService) hintLeaves(ctx context.Context, from control.Caller, request string, read func() ([]control.Leaf, error)) error {
	leader, _, err := s.gateway.admit(ctx, from, control.MayAdd)
	if err != nil {
		return err
	}
	release, err := s.hints.acquire(ctx, from.Identity)
	if err != nil {
		return err
	}
	defer release()
	leaves, err := read()
	if err != nil {
		return err
	}
	// A hint may come after its publish is decided, so it opens no lease.
	name := lease.UploadName(from.Identity, request)
	if s.leases.Unfinished(name) {
		leader.uploads.prehashers.get(name).Hint(leaves)
	}
	return nil
}

// settle serves [control.Settle].
func (s *uploadService) settle(ctx context.Context, from control.Caller, request string) (control.Settlement, error) {
	leader, _, end, err := s.admit(ctx, from, request)
	if err != nil {
		return control.Settlement{}, err
	}
	defer end()
	if err := leader.fruitless.of(from.Identity).Wait(ctx); err != nil {
		return control.Settlement{}, err
	}
	unlock, err := s.gateway.lockRequest(ctx, from.Identity, request, "")
	if err != nil {
		return control.Settlement{}, err
	}
	defer unlock()
	if err := view(s.gateway.replica, func(current *state.State) error { return current.CheckSettle(from.Identity, request) }); err != nil {
		return control.Settlement{}, err
	}
	result := s.gateway.propose(state.Command{By: from.Identity, Settle: request})
	if result.Landed { // otherwise the next run may want what was uploaded
		s.leases.Drop(lease.UploadName(from.Identity, request))
	}
	return result.Settlement, result.Err
}
