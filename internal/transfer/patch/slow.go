package patch

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// A version's slow patch is for its xz files. Nothing announces it. A mirror that finds its link slow asks
// for the notes, which are pending at first, and has the patches made by asking again with a wait.
// Relays pass both questions on, so only the servers between that mirror and the origin do anything.

// longestErrand bounds the time to make slow patches, or to get them.
const longestErrand = 20 * time.Minute

// An errand gets the notes for some versions and, if it is for patches, the patches too.
type errand struct {
	after, through uint64
	forPatches     bool
}

// A slowSupply answers queries for slow patches, by running each errand once at a time.
type slowSupply struct {
	patchStore
	// run learns the notes of an errand, and keeps its patches.
	run func(context.Context, errand) error

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	notes   map[uint64][]byte // of recent versions
	errands map[errand]*outcome
}

type outcome struct {
	done chan struct{} // closed once err is set
	err  error
}

func newSlowSupply(patches patchStore, run func(context.Context, errand) error) *slowSupply {
	s := &slowSupply{patchStore: patches, run: run, notes: map[uint64][]byte{}, errands: map[errand]*outcome{}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.board.SupplySlowPatches(s.answer)
	return s
}

func (s *slowSupply) close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.running.Wait()
}

// answer gives no notes to a query that waits, until this server holds all of their patches.
func (s *slowSupply) answer(ctx context.Context, q wire.PatchQuery) (bulletin.PatchNotes, error) {
	ctx, cancel := context.WithTimeout(ctx, max(q.Wait, wire.SlowNotesWait))
	defer cancel()
	e := errand{q.After, q.Through, q.Wait > 0}
	notes, err := s.await(ctx, e)
	if ctx.Err() != nil && e.forPatches {
		return nil, nil // it is under way
	}
	if err != nil {
		return nil, fail.As(fail.ErrUnavailable, "no slow patches can be had for now") // the cause may name a private source
	}
	return notes, nil
}

// await returns a note for each of an errand's versions, once that is done. It runs on if ctx ends.
func (s *slowSupply) await(ctx context.Context, e errand) (bulletin.PatchNotes, error) {
	if notes, done := s.outcomeOf(e); done {
		return notes, nil
	}
	o := s.begin(e)
	select {
	case <-o.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	notes, done := s.outcomeOf(e)
	if !done && o.err == nil {
		return nil, fail.As(fail.ErrNotFound, "a slow patch has been dropped")
	}
	return notes, o.err
}

func (s *slowSupply) begin(e errand) *outcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := s.errands[e]; o != nil {
		return o
	}
	o := &outcome{done: make(chan struct{}), err: s.ctx.Err()}
	if o.err != nil {
		close(o.done)
		return o
	}
	s.errands[e] = o
	s.running.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, longestErrand)
		defer cancel()
		ctx, end := s.board.BeginTransfer(ctx)
		defer end()
		o.err = s.run(ctx, e)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.errands, e)
		close(o.done)
	})
	return o
}

func (s *slowSupply) outcomeOf(e errand) (notes bulletin.PatchNotes, done bool) {
	for version := e.after + 1; version <= e.through; version++ {
		p, known := s.noteOf(version)
		if !known || e.forPatches && !s.isSettled(p) {
			return nil, false
		}
		notes = append(notes, p)
	}
	return notes, true
}

// noteOf verifies the note each time, since a recovery may have voided it.
func (s *slowSupply) noteOf(version uint64) (_ trust.SignedPatch, known bool) {
	note, _ := s.store.Meta(slowRef(version).String()) // or it is asked for again
	if note == nil {
		s.mu.Lock()
		note = s.notes[version]
		s.mu.Unlock()
	}
	if note == nil || s.board.State().Takedowns.CoversPatch(version) {
		return trust.SignedPatch{}, false
	}
	p, err := s.board.Chain().OpenSlowPatch(note)
	return p, err == nil
}

// isSettled reports whether a note's patch came to nothing, or is kept here.
func (s *slowSupply) isSettled(p trust.SignedPatch) bool {
	kept, _ := s.store.Meta(slowRef(p.Version).String()) // or it is asked for again
	return !p.Pending && (p.Tree.IsZero() || slices.Equal(kept, p.Note))
}

// learn verifies a note, and remembers it unless the outcome is known.
func (s *slowSupply) learn(note []byte) (trust.SignedPatch, error) {
	p, err := s.board.Chain().OpenSlowPatch(note)
	if err != nil {
		return p, err
	}
	if before, known := s.noteOf(p.Version); known && !before.Pending && p.Pending {
		return p, nil
	}
	newest := s.board.State().Newest.Version
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.notes, func(version uint64, _ []byte) bool { return version > newest || version+2*wire.MaxSlowPatches < newest })
	s.notes[p.Version] = p.Note
	return p, nil
}
