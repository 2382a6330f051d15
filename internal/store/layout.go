package store

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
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

// The defragmenter keeps a file's chunks together, and nodes apart.
type defragmenter struct {
	gate        *changeGate
	entries     *entryTable
	reader      *objectReader
	space       *diskSpace
	writer      *packWriter
	checkpoints *checkpointer
	compactor   *compactor
	log         *slog.Logger
	index       *index.Index
	refs        *refs.List
}

func (df *defragmenter) layoutLoop(ctx context.Context) error {
	for rest := layoutGap; delay.For(ctx, rest+rand.N(layoutGap)) && df.writer.lanes.awaitLull(ctx); {
		began := time.Now()
		err := df.improveLayout(ctx, &dutyCycle{rest: layoutRest, woke: began})
		if errors.Is(err, ErrClosed) {
			return err
		}
		if err != nil {
			df.log.Debug("the store's layout will be improved later", "reason", err)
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

// improveLayout makes one pass, as far as damage and room allow. One that is cut short begins
// again, but moves nothing twice.
func (df *defragmenter) improveLayout(ctx context.Context, duty *dutyCycle) error {
	err := df.defragmentNewest(ctx, duty)
	if err == nil {
		err = df.separateNodes(ctx, duty)
	}
	if errors.Is(err, errLayoutWaits) {
		return nil
	}
	return err
}

func (df *defragmenter) separateNodes(ctx context.Context, duty *dutyCycle) error {
	for _, p := range df.entries.packs.all() {
		df.entries.mu.Lock()
		mixed := p.isMixed() && df.entries.packs.get(p.Number) == p
		df.entries.mu.Unlock()
		if !mixed {
			continue
		}
		err := df.rearrange(func() error {
			_, err := df.writer.evacuate(ctx, p)
			return errors.Join(err, df.checkpoints.removeDead())
		})
		if err := errors.Join(err, duty.pause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// isMixed reports whether a finished pack has both nodes and content. The caller holds mu.
func (p *packFile) isMixed() bool {
	if p.open.Load() || p.drained || p.Loose > 0 { // a loose object may be a node that is yet to be sealed
		return false
	}
	return p.Unsorted || (0 < p.Nodes && p.Nodes < p.Objects)
}

// rearrange runs work that moves objects only to make reads faster.
func (df *defragmenter) rearrange(work func() error) error {
	return df.compactor.asCollector(func() error {
		df.entries.mu.Lock()
		sound := df.entries.isFullyCounted()
		df.entries.mu.Unlock()
		if !sound || df.space.full.Load() || df.space.room() < layoutRoom*df.space.packSize()+stretchSize {
			return errLayoutWaits
		}
		defer df.gate.wakeMaintenance() // to reclaim the old copies
		return work()
	})
}

func (df *defragmenter) defragmentNewest(ctx context.Context, duty *dutyCycle) error {
	newest, _ := df.refs.Newest()
	// Neither version is held, since a pass may take days. If one expires, a read fails.
	var done object.ID
	if root, release, err := df.refs.AcquireVersion(df.entries.defragmented.Load(), true); err == nil {
		release()
		done = root.Tree
	}
	nodes := loaderFunc(df.reader.storedNode)
	for change, err := range manifest.Diff(ctx, nodes, done, newest.Tree) {
		if err != nil {
			return err
		}
		if err := duty.pause(ctx); err != nil {
			return err
		}
		file := change.New
		if file.Kind != manifest.File || file.Tree.IsZero() || df.isOrderedDown(file) {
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
			if err := errors.Join(df.defragment(stretch), duty.pause(ctx)); err != nil {
				return err
			}
			stretch = stretch[:0]
		}
	}
	df.entries.defragmented.Store(newest.Version)
	return nil
}

// isOrderedDown reports whether a file's bytes are to leave the disk, or have.
func (df *defragmenter) isOrderedDown(file manifest.Entry) bool {
	w, ordered := df.entries.withdrawals()[file.Sum]
	return ordered && (!w.Lifted || file.Stamp <= w.Through)
}

// defragment moves a stretch of a file to one place, if it is in too many pieces.
func (df *defragmenter) defragment(chunks []manifest.Chunk) error {
	if fragmented, err := df.isFragmented(chunks); !fragmented {
		return err
	}
	return df.rearrange(func() error {
		buf, plain := object.BorrowBuffer(), object.BorrowBuffer()
		defer buf.Return()
		defer plain.Return()
		for _, id := range firstUses(chunks) {
			if !df.entries.Needed(id) {
				continue // its version has expired, or it has been taken down
			}
			var o object.Object
			_, item, err := df.reader.read(id, buf[:], func(r object.Record) (err error) {
				o, err = r.VerifyToStore(plain[:])
				return err
			})
			if err != nil {
				return err
			}
			if err := df.writer.move(pack.Item{Record: o.Record, Place: item.Place, CRC: o.CRC}); err != nil {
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

func (df *defragmenter) isFragmented(chunks []manifest.Chunk) (bool, error) {
	if df.endsAreInPlace(chunks) {
		return false, nil
	}
	var breaks, size int
	var next pack.Place
	for i, id := range firstUses(chunks) {
		item, err := df.index.Locate(id)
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
func (df *defragmenter) endsAreInPlace(chunks []manifest.Chunk) bool {
	first, firstErr := df.index.Locate(chunks[0].ID)
	last, lastErr := df.index.Locate(chunks[len(chunks)-1].ID)
	if errors.Join(firstErr, lastErr) != nil {
		return false
	}
	for _, c := range chunks[:len(chunks)-1] {
		first.Offset += pack.RawFrameLength(c.Size)
	}
	return first.Place == last.Place
}
