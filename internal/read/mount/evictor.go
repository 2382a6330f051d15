package mount

import (
	"context"
	"maps"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/manifest"
)

// evictEvery is how often the open files are compared with the orders.
const evictEvery = 30 * time.Second

// aliasPrefix and its inode's number make an unlisted name, at the top, for an open file that is
// taken down. Its own path may have gone with its version.
const aliasPrefix = ".taken-down-"

// The evictor takes back the pages of a mapped file that has been taken down, for which the kernel would never ask again.
// The mount may send no notification, so it has [ListAhead] open the file, and [fileSystem.Open] then keeps no cache.
type evictor struct {
	versions *versions
	lister   *lister

	mu    sync.Mutex
	files map[uint64]openFile // by inode. A mapping keeps its file open.
}

type openFile struct {
	entry   manifest.Entry
	handles int
	evicted uint64 // the serial of the orders when its pages were last dropped
}

func (e *evictor) noteOpen(n inode) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.files[n.number()] = openFile{entry: n.Entry, handles: e.files[n.number()].handles + 1}
}

func (e *evictor) noteRelease(number uint64) {
	e.update(number, func(file *openFile) { file.handles-- })
}

// takenDown returns the entry of an open file, and whether an order is in force against it.
func (e *evictor) takenDown(number uint64) (manifest.Entry, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	file, open := e.files[number]
	return file.entry, open && e.versions.reader.KnownTakedowns().Check(file.entry.Sum) != nil
}

// parseAlias returns 0, which is no inode, for any other name.
func parseAlias(name string) (number uint64) {
	if digits, ok := strings.CutPrefix(name, aliasPrefix); ok {
		number, _ = strconv.ParseUint(digits, 10, 64)
	}
	return number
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
			e.versions.listen(ctx, e.versions.number(number>>rankBits))
			if orders := e.versions.reader.Takedowns(ctx); orders.Serial != file.evicted && orders.Check(file.entry.Sum) != nil {
				_ = e.lister.write([]byte(e.lister.dir + "/" + aliasPrefix + strconv.FormatUint(number, 10) + "\x00")) // the next round tries again
			}
		}
	}
}
