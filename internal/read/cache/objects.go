package cache

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/store"
)

const (
	blockSize = 4 << 10
	// nameCost is about what a file's name takes of its folder.
	nameCost = 128
	// keptFree is left on a full disk for roots and takedowns.
	keptFree = 1 << 20
	// keptInodes are left for those too. Small files use up an ext4 disk's inodes long before its blocks.
	keptInodes = 256
	// unsavedBytes is the memory for objects that the disk won't take.
	unsavedBytes = 32 << 20

	nodeSuffix      = ".node"
	forgottenSuffix = ".forgotten-"
)

var errDiskFull = errors.New("the disk is full")

// objects keeps records in a folder, a file for each, within a limit.
//
// Nothing is synced, because every read checks the hash. A file that a kill, a power cut
// or a bad disk has spoiled is dropped when it is read, and costs a miss.
type objects struct {
	dir  string
	size int64
	// lent is how much of size the signed documents have taken.
	lent atomic.Int64
	// nodeTenths is the share of that which manifests' nodes may keep.
	nodeTenths int64
	free       func() int64 // bytes on the disk
	keepFree   int64        // of those, for others
	remake     func() error // is called if dir has gone
	// failure is why the last object wasn't saved, or nil.
	failure atomic.Pointer[error]

	// writing is held for each change to the folder, and taken before mu. Reads don't wait for it.
	writing sync.Mutex
	// folderGeneration is that of the folder's files. It is under writing.
	folderGeneration uint64

	mu          sync.Mutex
	policy      *policy
	unsaved     *simplelru.LRU[object.ID, object.Object]
	unsavedSize int
	// generation rises with each forget. An object that was asked for before that is not kept.
	generation uint64
}

func (o *objects) limit() int64 { return o.size - min(o.lent.Load(), o.size/2) }

func costOf(length int64) int64 { return (length+blockSize-1)/blockSize*blockSize + nameCost }

// openObjects lists the folder, and trims it to the limit.
func openObjects(dir string, limit, nodeTenths int64) (*objects, error) {
	o := &objects{dir: dir, size: limit, nodeTenths: nodeTenths, policy: newPolicy(nodeTenths), free: func() int64 { return freeBytes(dir) }}
	o.unsaved, _ = simplelru.NewLRU(1<<31-1, func(_ object.ID, dropped object.Object) { o.unsavedSize -= memoryCost(dropped) })
	o.remake = func() error { return os.MkdirAll(dir, 0o700) }
	if err := o.remake(); err != nil {
		return nil, err
	}
	type dated struct {
		entry
		written time.Time
	}
	var found []dated
	err := eachFile(dir, func(file fs.DirEntry) error {
		node := filepath.Ext(file.Name()) == nodeSuffix
		id, err := object.ParseID(file.Name()[:len(file.Name())-len(suffix(node))])
		if err != nil {
			return os.RemoveAll(filepath.Join(dir, file.Name()))
		}
		info, err := file.Info()
		if err == nil {
			found = append(found, dated{entry{id: id, node: node, cost: costOf(info.Size())}, info.ModTime()})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found, func(a, b dated) int { return a.written.Compare(b.written) })
	for _, e := range found {
		o.policy.add(e.entry, true)
	}
	o.makeRoom(0)
	return o, nil
}

// eachFile is os.ReadDir that doesn't hold or sort all the names.
func eachFile(dir string, use func(fs.DirEntry) error) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	for {
		files, err := folder.ReadDir(1024)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		for _, file := range files {
			if err := use(file); err != nil {
				return err
			}
		}
	}
}

func freeBytes(dir string) int64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) != nil || disk.Blocks == 0 {
		return 1 << 62 // a write will tell
	}
	return int64(disk.Bavail * uint64(disk.Bsize))
}

// inodesShort returns how many files must go before the disk has [keptInodes] free.
func inodesShort(dir string) int {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) != nil || disk.Files == 0 { // as on Btrfs, which makes them as they are needed
		return 0
	}
	return keptInodes - int(min(disk.Ffree, keptInodes))
}

func suffix(node bool) string {
	if node {
		return nodeSuffix
	}
	return ""
}

func (o *objects) path(e entry) string { return filepath.Join(o.dir, e.id.String()+suffix(e.node)) }

// usage returns the number of objects on disk, and what they take.
func (o *objects) usage() (count int, bytes int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.policy.places), o.policy.cost()
}

// newestNodes is [policy.newestNodes].
func (o *objects) newestNodes() []object.ID {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.policy.newestNodes()
}

// has reports whether an object is at hand. With use, it also counts a request for it.
func (o *objects) has(id object.ID, use bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if use {
		o.policy.use(id)
	}
	return o.policy.find(id) != nil || o.unsaved.Contains(id)
}

// read returns a verified object, which may lie in buf, and where its data is on disk.
func (o *objects) read(id object.ID, buf []byte) (object.Record, store.Extent, error) {
	o.mu.Lock()
	var e entry
	found := o.policy.find(id)
	if found != nil {
		found.ahead = 0
		e = *found
	}
	kept, inMemory := o.unsaved.Get(id)
	o.mu.Unlock()
	if inMemory {
		return kept.Record, store.Extent{}, nil
	}
	if found == nil {
		return object.Record{}, store.Extent{}, serve.NotFetched(id)
	}
	if int64(len(buf)) < e.cost-nameCost && len(buf) < len(object.Buffer{}) {
		buf = make([]byte, e.cost-nameCost)
	}
	file := savedFile(o.path(e))
	record, length, err := file.record(id, buf)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return record, store.Extent{}, err
	}
	if err != nil {
		o.drop(e)
		return record, store.Extent{}, serve.NotFetched(id)
	}
	return record, store.Extent{Pack: file, Offset: int64(length - len(record.Data))}, nil
}

// savedFile is an object's path. It is opened for each read, so a slow reader keeps no evicted bytes on disk.
type savedFile string

func (f savedFile) ReadAt(p []byte, offset int64) (int, error) {
	file, err := os.Open(string(f))
	if err != nil {
		return 0, fs.ErrClosed
	}
	defer file.Close()
	n, err := file.ReadAt(p, offset)
	if err != nil {
		err = fs.ErrClosed // which has the sender ask for the object again
	}
	return n, err
}

func (f savedFile) record(id object.ID, buf []byte) (_ object.Record, length int, err error) {
	file, err := os.Open(string(f))
	if err != nil {
		return object.Record{}, 0, err
	}
	defer file.Close()
	n, _ := file.ReadAt(buf, 0) // the record says whether that was all of it
	record, rest, err := object.ParseRecord(buf[:n])
	if err != nil {
		return record, 0, err
	}
	record.ID = id
	scratch := object.BorrowBuffer()
	defer scratch.Return()
	_, err = record.VerifyInto(scratch[:])
	return record, n - len(rest), err
}

// drop removes an entry and its file, unless it has gone already.
func (o *objects) drop(e entry) {
	o.writing.Lock()
	defer o.writing.Unlock()
	o.mu.Lock()
	found := o.policy.find(e.id)
	present := found != nil && found.serial == e.serial
	if present {
		o.policy.remove(e.id)
	}
	o.mu.Unlock()
	if present {
		_ = os.Remove(o.path(e)) // one that stays is written over, or erased with the rest
	}
}

// remove drops an object, if it is at hand.
func (o *objects) remove(id object.ID) {
	o.mu.Lock()
	var e entry
	found := o.policy.find(id)
	if found != nil {
		e = *found
	}
	o.unsaved.Remove(id)
	o.mu.Unlock()
	if found != nil {
		o.drop(e)
	}
}

func (o *objects) currentGeneration() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.generation
}

// put keeps an object that was asked for in that generation: on disk if it can, and otherwise in memory.
func (o *objects) put(got object.Object, generation uint64, ahead bool) {
	e := entry{id: got.ID, node: manifest.LooksLikeNode(got.Plain)}
	if ahead {
		e.ahead = time.Now().UnixNano()
	}
	if o.save(e, got.Record, generation) {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if generation != o.generation || o.unsaved.Contains(got.ID) {
		return
	}
	got.Plain = nil
	o.unsaved.Add(got.ID, got)
	for o.unsavedSize += memoryCost(got); o.unsavedSize > unsavedBytes; {
		o.unsaved.RemoveOldest()
	}
}

// saveUnsaved tries the disk again after a failure, with an object that is only in memory.
func (o *objects) saveUnsaved() {
	if o.failure.Load() == nil {
		return
	}
	o.mu.Lock()
	_, got, found := o.unsaved.RemoveOldest()
	generation := o.generation
	o.mu.Unlock()
	if !found {
		o.failure.Store(nil) // the next write will tell
	} else if verified, err := got.Verify(); err == nil {
		o.put(verified, generation, false)
	}
}

// capacity is how much the folder may hold: its limit, or less on a disk that others have filled.
func (o *objects) capacity() units.Bytes {
	_, used := o.usage()
	room := uint64(max(used+o.free()-keptFree-o.keepFree, 1))
	return units.Bytes(min(uint64(o.limit()), 1<<(bits.Len64(room)-1))) // rounded down, so that the signed list seldom changes
}

func memoryCost(o object.Object) int { return len(o.Data) + 256 }

func (o *objects) save(e entry, record object.Record, generation uint64) (saved bool) {
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	data := record.Append(buffer[:0])
	e.cost = costOf(int64(len(data)))

	o.writing.Lock()
	defer o.writing.Unlock()
	if generation != o.currentGeneration() || o.has(e.id, false) {
		return true
	}
	if err := o.write(e, data, generation); err != nil {
		o.failure.Store(&err)
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) { // of inodes, or a quota
			o.evict(e.cost)
		}
		return false
	}
	o.failure.Store(nil)
	o.mu.Lock()
	defer o.mu.Unlock()
	if generation == o.generation { // otherwise its file is erased with the rest
		o.policy.add(e, false)
	}
	return true
}

func (o *objects) write(e entry, data []byte, generation uint64) error {
	if err := o.setAside(generation); err != nil {
		return err
	}
	if !o.makeRoom(e.cost) {
		return errDiskFull
	}
	err := os.WriteFile(o.path(e), data, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		if err = o.remake(); err == nil {
			err = os.WriteFile(o.path(e), data, 0o600)
		}
	}
	if err != nil {
		_ = os.Remove(o.path(e))
	}
	return err
}

// makeRoom evicts until the limit and the disk have room for so many more bytes. The caller holds writing.
func (o *objects) makeRoom(bytes int64) bool {
	for range inodesShort(o.dir) {
		o.evict(1)
	}
	_, used := o.usage()
	return o.evict(max(used+bytes-o.limit(), bytes+keptFree+o.keepFree-o.free()))
}

// evict deletes so many bytes, and reports whether there were as many. The caller holds writing.
func (o *objects) evict(bytes int64) bool {
	var evicted []entry
	o.mu.Lock()
	for now := time.Now(); bytes > 0 && len(o.policy.places) > 0; {
		e := o.policy.evict(now)
		evicted = append(evicted, e)
		bytes -= e.cost
	}
	o.mu.Unlock()
	for _, e := range evicted {
		_ = os.Remove(o.path(e)) // as in drop
	}
	return bytes <= 0
}

// yieldRoom gives up objects if something else has filled the disk.
func (o *objects) yieldRoom() {
	o.writing.Lock()
	defer o.writing.Unlock()
	o.makeRoom(0)
}

// forget makes every object absent at once, with no wait for the disk. The files stay until erase.
func (o *objects) forget() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.generation++
	added := o.policy.added
	o.policy = newPolicy(o.nodeTenths)
	o.policy.added = added
	o.unsaved.Purge()
}

// setAside moves the files of earlier generations out of the way, since deleting them may take minutes.
// The caller holds writing.
func (o *objects) setAside(generation uint64) error {
	if o.folderGeneration == generation {
		return nil
	}
	if err := os.Rename(o.dir, o.dir+forgottenSuffix+rand.Text()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Mkdir(o.dir, 0o700); err != nil {
		return err
	}
	o.folderGeneration = generation
	return nil
}

// erase durably deletes the files that were forgotten, but for those to salvage.
func (o *objects) erase(s salvage) error {
	o.writing.Lock()
	err := o.setAside(o.currentGeneration())
	o.writing.Unlock()
	parent := filepath.Dir(o.dir)
	return errors.Join(eachFile(parent, func(file fs.DirEntry) error {
		path := filepath.Join(parent, file.Name())
		if !strings.HasPrefix(path, o.dir+forgottenSuffix) {
			return nil
		}
		o.takeBack(path, s)
		return errors.Join(os.RemoveAll(path), durable.SyncDir(parent))
	}), err)
}

// Get returns an object that is at hand.
func (o *objects) Get(_ context.Context, id object.ID) (object.Object, error) {
	record, _, err := o.read(id, nil)
	if err != nil {
		return object.Object{}, err
	}
	return record.Verify()
}
