package receive

import (
	"bufio"
	"context"
	"crypto/cipher"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/transfer/push/demand"
)

// headStart is how long after its version a bundle may come: the origin announces first, and may then have yet to code.
const headStart = 300 * time.Millisecond

// behindAfter is about what a routine change takes to be pushed. A version that has waited longer has been queued.
const behindAfter = time.Second

var (
	errIncomplete = errors.New("the rest of the bundle won't come")
	errVoid       = errors.New("a takedown has come since the bundle was made")
)

// Unpack stores the objects that are pushed of the versions above after, up to and including through,
// as they arrive. It returns once no more will come, and adds their sizes to fetched.
//
// A mirror whose link has let large bundles queue gives them up. A later version may have replaced their files, and asking skips those.
//
// The caller holds a lease and has begun a transfer on the board. Calls must not overlap.
func (r *Receiver) Unpack(ctx context.Context, after, through uint64, fetched *atomic.Uint64) {
	r.mu.Lock()
	r.target, r.fetched = through, fetched
	r.mu.Unlock()
	since := r.board.State().BehindSince
	behind := !since.IsZero() && time.Since(since) > behindAfter
	for a := r.next(ctx, after, through); a != nil; a = r.next(ctx, after, through) {
		if b := a.bundle; behind && b.Version < through && b.Size >= tellingSize && a.underWay() && !a.nearlyCome() {
			r.log.Debug("behind the push", "version", b.Version)
			r.giveUp(a)
		} else if err := a.unpack(ctx, fetched); err != nil && ctx.Err() == nil {
			r.log.Debug("asking for the rest of a push", "version", b.Version, "error", err) // a full disk fails that too
		}
		a.unpacked.Store(ctx.Err() == nil)
	}
	if a := r.stillSealed(after, through); a != nil && behind && ctx.Err() == nil {
		r.log.Debug("behind the push", "version", a.bundle.Version, "sealed", true)
		r.giveUp(a)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.passed, r.passedAt, r.unpacked = through, time.Now(), fetched.Load()
}

// stillSealed returns a large arrival between two versions whose key is behind its shreds, or nil.
// Once the sync has gone on without it, it only takes the link.
func (r *Receiver) stillSealed(after, before uint64) *arrival {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range r.arrivals {
		if b := a.bundle.Note(); b.IsSealed() && b.Version > after && b.Version < before && b.Size >= tellingSize && a.underWay() {
			return a
		}
	}
	return nil
}

// next returns the oldest arrival to unpack, or nil. It gives the last version's bundle a moment to have its key, if one is
// likely to. While its shreds are arriving the key may be behind them, and asking for its objects would bring them twice.
// Its note too may be behind the last shreds of the one before.
func (r *Receiver) next(ctx context.Context, after, through uint64) *arrival {
	began, shreds := time.Now(), r.shredded.Load()
	timeout := time.NewTimer(headStart)
	defer timeout.Stop()
	for ctx.Err() == nil {
		r.mu.Lock()
		begun := slices.ContainsFunc(r.arrivals, func(a *arrival) bool { return a.bundle.Version == through })
		expected := !r.missed && through > r.passed && (begun || slices.ContainsFunc(r.links, (*link).standing))
		var oldest *arrival
		for _, a := range r.arrivals {
			b := a.bundle.Note().Bundle
			expected = expected && (b.IsSealed() || b.Version < through)
			wanted := !b.IsSealed() && b.Version > after && b.Version <= through && !r.hub.Void(b) && !a.unpacked.Load()
			if wanted && (oldest == nil || b.Version < oldest.bundle.Version) {
				oldest = a
			}
		}
		heardKey := r.heardKey
		r.mu.Unlock()
		if oldest != nil || !expected {
			return oldest
		}
		select {
		case <-heardKey:
		case <-ctx.Done():
		case <-timeout.C:
			before := shreds
			shreds = r.shredded.Load()
			if draining := shreds != before && time.Since(began) < behindAfter; !draining && r.stopWaiting(through) {
				return nil
			}
			timeout.Reset(demand.Tick)
		}
	}
	return nil
}

// stopWaiting notes that a version had no bundle, unless one is arriving.
func (r *Receiver) stopWaiting(version uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed = !slices.ContainsFunc(r.arrivals, func(a *arrival) bool { return a.bundle.Version == version && a.underWay() })
	return r.missed
}

func (a *arrival) unpack(ctx context.Context, fetched *atomic.Uint64) (err error) {
	content := &contentReader{ctx: ctx, arrival: a, cipher: a.bundle.Note().Cipher()}
	writer := a.receiver.store.NewWriter()
	defer func() { err = errors.Join(err, writer.Flush()) }()
	in := bufio.NewReaderSize(content, object.MaxHeaderSize)
	buffer, plain := object.BorrowBuffer(), object.BorrowBuffer()
	defer buffer.Return()
	defer plain.Return()
	for ctx.Err() == nil {
		record, err := object.ReadRecordInto(in, buffer[:])
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if a.receiver.hub.Void(a.bundle.Bundle) {
			return errVoid
		}
		o, err := record.VerifyToStore(plain[:])
		if err == nil {
			err = writer.Put(o)
		}
		if err != nil {
			return err
		}
		fetched.Add(uint64(o.Size))
	}
	return ctx.Err()
}

// A contentReader decrypts a bundle's bytes in order, and waits for those that have yet to come.
type contentReader struct {
	ctx     context.Context
	arrival *arrival
	cipher  cipher.Stream
	offset  int
}

func (c *contentReader) Read(p []byte) (int, error) {
	b := c.arrival.bundle
	for over := false; c.offset < int(b.Size); {
		data, arrived := b.Shreds.From(c.offset)
		if data != nil {
			n := min(len(p), len(data))
			c.cipher.XORKeyStream(p, data[:n])
			c.offset += n
			return n, nil
		}
		if over {
			return 0, errIncomplete
		}
		select {
		case <-arrived:
		case <-c.arrival.over:
			over = true
		case <-c.ctx.Done():
			return 0, c.ctx.Err()
		}
	}
	return 0, io.EOF
}
