package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/pack"
)

// On a spinning disk a file costs a seek for each piece, and a walk of the nodes one for each node
// that lies among content. So in the background the store:
//
//  1. compares the newest version with the last that it dealt with, and copies the chunks of each
//     new file that is in too many pieces to one place;
//  2. rewrites the packs that have both nodes and content.
//
// It starts from a version, and not from the packs, so that it never copies a patch or an upload. A
// takedown couldn't recognise what those would leave behind. journal/disk-layout.md has the alternatives.

const (
	// A file may have a piece for each pieceSize, which takes a disk four seeks' time to read.
	pieceSize = 4 << 20
	// A file is judged and moved by stretches of this many plain bytes.
	stretchSize = 16 << 20

	// The work rests layoutRest times as long as it runs, and from one to two layoutGaps between passes.
	layoutRest = 4
	layoutGap  = 30 * time.Second
	// layoutRoom is how many packs' room it leaves to new objects.
	layoutRoom = 4
)

// errLayoutWaits is a store that has more urgent uses for its disk.
var errLayoutWaits = errors.New("the store is damaged or short of room")

func (s *Store) layoutLoop(ctx context.Context) error {
	for rest := layoutGap; delay.For(ctx, rest+rand.N(layoutGap)); {
		began := time.Now()
		err := s.improveLayout(ctx, &dutyCycle{rest: layoutRest, woke: began})
		if errors.Is(err, ErrClosed) {
			return err
		}
		if err != nil {
			s.log.Debug("the store's layout will be improved later", "reason", err)
		}
		rest = max(layoutGap, min(layoutRest*time.Since(began), time.Hour))
	}
	return ctx.Err()
}

// A dutyCycle keeps background work to a share of the time, and so of the disk.
type dutyCycle struct {
	rest time.Duration // for each unit of work
	woke time.Time
}

func (d *dutyCycle) pause(ctx context.Context) error {
	const shortestWork = 20 * time.Millisecond
	if worked := time.Since(d.woke); worked >= shortestWork {
		delay.For(ctx, d.rest*worked)
		d.woke = time.Now()
	}
	return ctx.Err()
}

// improveLayout makes one pass. One that is cut short begins again, but moves nothing twice.
func (s *Store) improveLayout(ctx context.Context, duty *dutyCycle) error {
	if err := s.defragmentNewest(ctx, duty); err != nil {
		return err
	}
	for _, p := range s.packs.all() {
		s.mu.Lock()
		mixed := p.isMixed()
		s.mu.Unlock()
		if !mixed {
			continue
		}
		err := s.rearrange(func() error {
			_, err := s.evacuate(ctx, p)
			return errors.Join(err, s.removeDead())
		})
		if err := errors.Join(err, duty.pause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// isMixed reports whether a finished pack has both nodes and content. The caller holds mu.
func (p *packFile) isMixed() bool {
	if p.open || p.drained || p.Loose > 0 { // a loose object may be a node that is yet to be sealed
		return false
	}
	return p.Unsorted || (0 < p.Nodes && p.Nodes < p.Objects)
}

// rearrange runs work that moves objects only to make reads faster.
func (s *Store) rearrange(work func() error) error {
	return s.asCollector(func() error {
		s.mu.Lock()
		sound := s.isFullyCounted()
		s.mu.Unlock()
		if !sound || s.full.Load() || s.room() < layoutRoom*s.packSize()+stretchSize {
			return errLayoutWaits
		}
		defer s.wakeMaintenance() // to reclaim the old copies
		return work()
	})
}

func (s *Store) defragmentNewest(ctx context.Context, duty *dutyCycle) error {
	newest, _ := s.refs.Newest()
	// Neither version is held, since a pass may take days. If one expires, a read fails.
	var done object.ID
	if root, release, err := s.refs.AcquireVersion(s.defragmented.Load(), true); err == nil {
		release()
		done = root.Tree
	}
	nodes := loaderFunc(s.storedNode)
	for change, err := range manifest.Diff(ctx, nodes, done, newest.Tree) {
		if err != nil {
			return err
		}
		if err := duty.pause(ctx); err != nil {
			return err
		}
		file := change.New
		if file.Kind != manifest.File || file.Tree.IsZero() || s.isOrderedDown(file) {
			continue
		}
		var stretch []manifest.Chunk
		for chunk, err := range manifest.Chunks(ctx, nodes, file, 0) {
			if err != nil {
				return err
			}
			stretch = append(stretch, chunk)
			if end := chunk.Offset + chunk.Size; end < file.Size && end-stretch[0].Offset < stretchSize {
				continue
			}
			if err := errors.Join(s.defragment(stretch), duty.pause(ctx)); err != nil {
				return err
			}
			stretch = stretch[:0]
		}
	}
	s.defragmented.Store(newest.Version)
	return nil
}

// isOrderedDown reports whether a file's bytes are to leave the disk, or have.
func (s *Store) isOrderedDown(file manifest.Entry) bool {
	w, ordered := s.withdrawals()[file.Sum]
	return ordered && (!w.Lifted || file.Stamp <= w.Through)
}

// defragment moves a stretch of a file to one place, if it is in too many pieces.
func (s *Store) defragment(chunks []manifest.Chunk) error {
	if fragmented, err := s.isFragmented(chunks); !fragmented {
		return err
	}
	return s.rearrange(func() error {
		buf := object.BorrowBuffer()
		defer buf.Return()
		for _, id := range firstUses(chunks) {
			if !s.Needed(id) {
				continue // its version has expired, or it has been taken down
			}
			record, item, err := s.read(id, buf[:], nil)
			if err != nil {
				return err
			}
			if err := s.move(pack.Item{Record: record, Place: item.Place}); err != nil {
				return err
			}
		}
		return nil
	})
}

func firstUses(chunks []manifest.Chunk) (ids []object.ID) {
	used := map[object.ID]bool{}
	for _, c := range chunks {
		if !used[c.ID] {
			used[c.ID] = true
			ids = append(ids, c.ID)
		}
	}
	return ids
}

func (s *Store) isFragmented(chunks []manifest.Chunk) (bool, error) {
	if s.endsAreInPlace(chunks) {
		return false, nil
	}
	var breaks, size int
	var next pack.Place
	for i, id := range firstUses(chunks) {
		item, err := s.index.Locate(id)
		if err != nil {
			return false, err
		}
		if i > 0 && item.Place != next && item.Offset != uint32(len(pack.Header)) { // a copy may meet a pack's end too
			breaks++
		}
		next = item.End()
		size += int(item.Length)
	}
	return breaks > size/pieceSize, nil
}

// endsAreInPlace reports whether the first and last chunks are as far apart as they would be with
// the others between them, uncompressed. That settles most packages with two lookups.
func (s *Store) endsAreInPlace(chunks []manifest.Chunk) bool {
	first, firstErr := s.index.Locate(chunks[0].ID)
	last, lastErr := s.index.Locate(chunks[len(chunks)-1].ID)
	if errors.Join(firstErr, lastErr) != nil {
		return false
	}
	for _, c := range chunks[:len(chunks)-1] {
		first.Offset += pack.RawFrameLength(c.Size)
	}
	return first.Place == last.Place
}
