package publish

import (
	"context"
	"errors"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// maxCounted keeps an estimate within 100 MB. Past it, content that a publish has twice may count twice.
const maxCounted = 4 << 20

// An estimate is the [Receiver] of a dry run. It sends no content, and adds up the objects that mirrors lack.
type estimate struct {
	unpublished func(context.Context, []object.ID) ([]object.ID, error)
	bytes       atomic.Uint64

	mu      sync.Mutex
	seed    maphash.Seed
	counted map[uint64]struct{}
}

// newEstimate returns one with the uploader that feeds it.
func (p *Publisher) newEstimate(ctx context.Context, work *errgroup.Group, begin func() (control.Ticket, error)) (*estimate, *uploader) {
	e := &estimate{unpublished: p.Origin.Unpublished, seed: maphash.MakeSeed(), counted: map[uint64]struct{}{}}
	u := p.newUploader(ctx, ctx, work, begin)
	u.origin, u.sent, u.onSlow = e, new(atomic.Uint64), func(control.Ticket) {}
	u.bases = new(baseCache)   // which would take this for a fast link
	u.resender = new(resender) // not the one that sends to a new leader
	u.dispatched.Store(true)   // so that it asks about even a few objects
	return e, u
}

func (e *estimate) ExpectUpload(string, int) {}

func (e *estimate) Missing(ctx context.Context, _ string, ids []object.ID) (uncounted []object.ID, _ error) {
	lacking, err := e.unpublished(ctx, ids)
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, id := range lacking {
		hash := maphash.Comparable(e.seed, id)
		if _, counted := e.counted[hash]; counted {
			continue
		}
		if len(e.counted) < maxCounted {
			e.counted[hash] = struct{}{}
		}
		uncounted = append(uncounted, id)
	}
	return uncounted, err
}

func (e *estimate) Upload(_ context.Context, _ string, records []object.Record) error {
	for _, record := range records {
		e.bytes.Add(uint64(len(record.Data)))
	}
	return nil
}

func (e *estimate) UploadInAnyOrder(ctx context.Context, request string, records []object.Record) error {
	return e.Upload(ctx, request, records)
}

// Rebuild is never called, since a [dryRunSink] makes no patches.
func (e *estimate) Rebuild(context.Context, control.RebuildOrder) error { return errors.ErrUnsupported }

func (e *estimate) HintLeaves(context.Context, string, []control.Leaf) error { return nil }

// addUnread adds the plain size of the files that come from a stage or a version, unless mirrors have them.
func (e *estimate) addUnread(ctx context.Context, effects changes) error {
	sizes := map[object.ID]uint64{}
	var ids []object.ID
	flush := func() error {
		lacking, err := e.Missing(ctx, "", ids)
		for _, id := range lacking {
			e.bytes.Add(sizes[id])
		}
		clear(sizes)
		ids = nil
		return err
	}
	for c, err := range effects {
		if err != nil {
			return err
		}
		if ref, hasContent := c.New.Ref(); hasContent && c.New.Kind == manifest.File {
			sizes[ref.ID] = c.New.Size
			ids = append(ids, ref.ID)
		}
		if len(ids) == batchObjects {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}
