package mount

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/object"
)

// evictEvery is how often the open files are compared with the orders.
const evictEvery = 30 * time.Second

// The evictor takes back the pages of a mapped file that has been taken down, for which the kernel would never ask again.
// The mount may send no notification, so it has [ListAhead] open the file, and [fileSystem.Open] then keeps no cache.
type evictor struct {
	versions *versions
	lister   *lister

	mu    sync.Mutex
	files map[uint64]openFile // by inode. A mapping keeps its file open.
}

type openFile struct {
	path    string
	sum     object.ID
	handles int
	evicted uint64 // the serial of the orders when its pages were last dropped
}

func (e *evictor) noteOpen(n inode) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.files[n.number()] = openFile{path: n.path, sum: n.Sum, handles: e.files[n.number()].handles + 1}
}

func (e *evictor) noteRelease(number uint64) {
	e.update(number, func(file *openFile) { file.handles-- })
}

func (e *evictor) noteEvicted(number uint64) {
	e.update(number, func(file *openFile) { file.evicted = e.versions.reader.KnownTakedowns().Serial })
}

func (e *evictor) update(number uint64, change func(*openFile)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	file := e.files[number]
	change(&file)
	if file.handles > 0 {
		e.files[number] = file
	} else {
		delete(e.files, number)
	}
}

func (e *evictor) run(ctx context.Context, every time.Duration) {
	for delay.For(ctx, every) {
		e.mu.Lock()
		files := maps.Clone(e.files)
		e.mu.Unlock()
		for number, file := range files {
			version := e.versions.number(number >> rankBits)
			e.versions.listen(ctx, version)
			if orders := e.versions.reader.Takedowns(ctx); orders.Serial != file.evicted && orders.Check(file.sum) != nil {
				_ = e.lister.write([]byte(e.lister.folderOf(version) + file.path + "\x00")) // the next round tries again
			}
		}
	}
}
