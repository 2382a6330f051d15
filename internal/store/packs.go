package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

// A pack is closed at a 64th of the store's size, within these bounds. In a
// small store packs then die whole, and in a large one they are few.
const minPackSize, maxPackSize = 4 << 20, 128 << 20

// packState is what a checkpoint records of a pack.
type packState struct {
	Number  uint32
	Size    int64 // the bytes that the index has taken account of
	Live    int64 // the bytes of frames that entries point to
	Objects int64
	Loose   int64 // objects with no reference
	Flawed  bool  // it has damage, a torn end or withdrawn bytes, so compaction should retire it
	// Withdrawn says that it may have withdrawn bytes, so Erase must see it gone.
	Withdrawn bool `json:",omitempty"`
	// Scraps says that it has dead frames which were no part of any version, such as a patch's.
	// Those may hold a file's bytes under any ID.
	Scraps bool `json:",omitempty"`
	// Suspect says that it had unreferenced objects when an order came, which may turn out to be scraps.
	Suspect bool `json:",omitempty"`
	// Unread says that bad sectors have kept frames of it out of the index.
	Unread bool `json:",omitempty"`
	// Quarantined says that any of its objects may lie beneath a lost node: see incomplete.go.
	Quarantined bool `json:",omitempty"`
}

// waste is the bytes of its dead frames.
func (p packState) waste() int64 { return max(0, p.Size-int64(len(pack.Header))-p.Live) }

// packFile is a pack in use. Its fields change under [Store.mu].
type packFile struct {
	packState
	file       *disk.File
	synced     int64     // the bytes known to be durable
	attempted  int64     // the furthest that any write may have reached; one that was given up leaves bytes past Size
	open       bool      // a pack writer may append to it
	syncFailed bool      // a sync failed, so it can never be trusted past synced
	recounted  bool      // for the objects that it lost then; under [Store.syncing]
	drained    bool      // compaction has moved all that it could read
	reported   bool      // damage in it has been logged
	seen       uint32    // the last epoch in which a writer used an unreferenced object in it
	swept      bool      // it has gained no loose object since it was last searched for them
	sweptBelow uint32    // the last search freed only those that were last used before this epoch
	spared     int64     // its unreferenced objects that an incomplete tree is known to need
	piece      object.ID // what last kept it suspect; under [Store.collecting]
}

// sweepAgain has the collector search the pack for unreferenced objects once more.
func (p *packFile) sweepAgain() {
	p.swept = false
	p.sweptBelow = 0
}

// packTable lists the packs. Only get may be called without [Store.mu].
type packTable struct {
	byNumber  atomic.Pointer[map[uint32]*packFile] // copied on change
	last      uint32                               // the highest number used
	bytes     atomic.Int64                         // the sum of sizes
	objects   atomic.Int64                         // the sum of Objects
	unindexed atomic.Int64                         // bytes added since the last checkpoint
	unsynced  []*packFile
	finished  disk.Pool // the packs that are no longer written
	newNames  bool      // the directory needs a sync
}

func (t *packTable) view() map[uint32]*packFile {
	if m := t.byNumber.Load(); m != nil {
		return *m
	}
	return nil
}

func (t *packTable) get(number uint32) *packFile { return t.view()[number] }

// all returns the packs, oldest first.
func (t *packTable) all() []*packFile {
	return slices.SortedFunc(maps.Values(t.view()), func(a, b *packFile) int { return int(a.Number) - int(b.Number) })
}

func (t *packTable) edit(change func(map[uint32]*packFile)) {
	m := map[uint32]*packFile{}
	maps.Copy(m, t.view())
	change(m)
	t.byNumber.Store(&m)
}

func (t *packTable) add(packs ...*packFile) {
	t.edit(func(m map[uint32]*packFile) {
		for _, p := range packs {
			m[p.Number] = p
			t.last = max(t.last, p.Number)
			t.bytes.Add(p.Size)
			t.objects.Add(p.Objects)
		}
	})
}

func (t *packTable) drop(packs ...*packFile) {
	t.edit(func(m map[uint32]*packFile) {
		for _, p := range packs {
			delete(m, p.Number)
			t.bytes.Add(-p.Size)
			t.objects.Add(-p.Objects)
		}
	})
	t.unsynced = slices.DeleteFunc(t.unsynced, func(p *packFile) bool { return t.get(p.Number) == nil })
}

// grow records that a pack is now size bytes long.
func (t *packTable) grow(p *packFile, size int64) {
	if !slices.Contains(t.unsynced, p) {
		t.unsynced = append(t.unsynced, p)
	}
	t.bytes.Add(size - p.Size)
	t.unindexed.Add(size - p.Size)
	p.Size = size
}

// account adds an entry to its pack's totals, or with sign -1 takes it out.
func (t *packTable) account(e index.Entry, sign int64) {
	p := t.get(e.Pack)
	if p == nil {
		return
	}
	p.Live += sign * int64(e.Length)
	p.Objects += sign
	t.objects.Add(sign)
	if e.Refs == 0 {
		p.Loose += sign
		if sign > 0 {
			p.seen = max(p.seen, e.Seen)
			p.swept = false
		}
	}
}

func (t *packTable) close() (err error) {
	for _, p := range t.view() {
		err = errors.Join(err, p.file.Close())
	}
	return err
}

func (s *Store) packSize() int64 {
	return min(max(s.packs.bytes.Load()/64, s.minPack), maxPackSize)
}

// A packWriter appends to one pack at a time. The store has several, so that bulk loads can
// write in parallel.
type packWriter struct {
	sync.Mutex
	pack *packFile
}

// bulkBytes is how many bytes put without a sync make a bulk load.
const bulkBytes = 32 << 20

func (s *Store) inBulk() bool { return s.unsyncedBytes.Load() > bulkBytes }

// writebackSize is how much of a pack is written before the kernel is asked to start flushing
// it. A small change is about to be synced, and should leave little for the sync to do. In a
// bulk load several packs are flushed in turn, and each turn costs a spinning disk a seek.
func (s *Store) writebackSize() int64 {
	if s.inBulk() {
		return 16 << 20
	}
	return 2 << 20
}

// lockWriter returns a locked packWriter for new objects. A file takes one write at a time, so
// bulk loads spread over several packs. Small changes keep to one, which needs only one sync.
func (s *Store) lockWriter() *packWriter {
	l := &s.writers[0]
	if s.inBulk() {
		for i := range s.writers {
			if l := &s.writers[i]; l.TryLock() {
				return l
			}
		}
		l = &s.writers[rand.N(len(s.writers))]
	}
	l.Lock()
	return l
}

// append writes a batch through a locked packWriter. Then, holding mu, it calls claim for each
// frame, with the object's present index entry and the entry for the new frame. If claim
// doesn't point the index at the new frame, that is dead space.
func (s *Store) append(l *packWriter, frames *batch, claim func(old index.Item, stored index.Entry)) error {
	for {
		if l.pack == nil {
			if err := s.startPack(l); err != nil {
				return wrapStep("start a pack", err)
			}
		}
		p := l.pack
		place := pack.Place{Pack: p.Number, Offset: uint32(p.Size)} // only this pack writer changes Size
		frames.Bind(place)
		err := p.file.Append(frames.Bytes, p.Size, s.writebackSize())
		s.mu.Lock()
		p.attempted = max(p.attempted, p.Size+int64(len(frames.Bytes)))
		if p.open {
			defer s.mu.Unlock()
			if err != nil {
				return wrapStep("write a pack", err)
			}
			s.packs.grow(p, p.Size+int64(len(frames.Bytes)))
			if p.Size >= s.packSize() {
				p.open = false
				l.pack = nil
			}
			for _, o := range frames.objects {
				old, err := s.index.Refresh(o.Found)
				if err != nil {
					return err
				}
				claim(old.Item, index.Entry{Place: place, Length: o.frameLength, Size: o.plainSize})
				place.Offset += o.frameLength
			}
			return nil
		}
		s.mu.Unlock()
		frames.Bind(place) // the pack was closed under the pack writer: start another
		l.pack = nil
	}
}

func (s *Store) startPack(l *packWriter) error {
	s.mu.Lock()
	s.packs.last++
	number := s.packs.last
	s.mu.Unlock()
	created, err := s.packDir.Create(pack.Name(number))
	if err != nil {
		return err
	}
	p := &packFile{packState: packState{Number: number}, file: s.packDir.File(pack.Name(number), created), open: true}
	if _, err := p.file.WriteAt([]byte(pack.Header), 0); err != nil {
		return errors.Join(err, p.file.Remove())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs.add(p)
	s.packs.grow(p, int64(len(pack.Header)))
	s.packs.newNames = true
	l.pack = p
	return nil
}

// scan calls each for the good frames that the index has taken account of.
func (s *Store) scan(p *packFile, each func(pack.Item) error) (intact bool, err error) {
	s.mu.Lock()
	size := p.Size
	s.mu.Unlock()
	if intact, err = pack.Scan(p.file, p.Number, 0, size, each); err != nil {
		err = fmt.Errorf("%s: %w", pack.Name(p.Number), err)
	}
	return intact, err
}
