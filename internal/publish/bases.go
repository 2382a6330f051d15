package publish

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// slowRate is the upload rate, in bytes a second, below which making a patch is quicker
	// than sending the file.
	slowRate = 50e6 / 8
	// minMeasured is the fewest bytes uploaded from which the link's rate is judged.
	minMeasured = 1 << 20
	// remeasureAfter is when files are next sent whole, to see whether the link is still slow.
	remeasureAfter = 24 * time.Hour
	// basesCapacity bounds the copies. One publish may renew half of them.
	basesCapacity = 512 << 20

	basesDir = "bases"
	slowFile = "slow-link" // in basesDir; it holds the rate
)

// baseCache is a folder of copies of large files, as they were last published, to
// make patches against. It exists only while the link to the origin is slow.
//
// Nothing in it is trusted. A patch names its bases by hash, so a stale or
// damaged copy only makes one that the origin can't use. No error is worth reporting.
type baseCache struct {
	dir     string
	keeping bool       // the link was slow when last measured
	recent  bool       // and that was within remeasureAfter
	rate    units.Rate // what it measured, if recent
	added   atomic.Int64

	mu       sync.Mutex
	uploads  int       // under way
	since    time.Time // when uploads last rose from zero
	busy     time.Duration
	uploaded int
}

func openBaseCache(stateDir string) *baseCache {
	b := &baseCache{dir: filepath.Join(stateDir, basesDir)}
	if marker, err := os.Stat(filepath.Join(b.dir, slowFile)); err == nil {
		b.keeping = true
		b.recent = time.Since(marker.ModTime()) < remeasureAfter
	}
	if b.recent {
		text, _ := os.ReadFile(filepath.Join(b.dir, slowFile))
		rate, _ := strconv.ParseUint(strings.TrimSuffix(string(text), " B/s\n"), 10, 32)
		b.rate = units.Rate(rate)
	}
	return b
}

// fileFor names the copy of a path.
func (b *baseCache) fileFor(path string) string {
	return filepath.Join(b.dir, object.Sum([]byte(path)).String())
}

// timeUpload measures the link. Call the result when the upload has ended.
func (b *baseCache) timeUpload() (ended func(bytes int)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.uploads == 0 {
		b.since = time.Now()
	}
	b.uploads++
	return func(bytes int) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.uploaded += bytes
		b.uploads--
		if b.uploads == 0 {
			b.busy += time.Since(b.since)
		}
	}
}

// close records what the uploads showed of the link, and drops the oldest copies.
func (b *baseCache) close() {
	if b.uploaded >= minMeasured {
		rate := float64(b.uploaded) / b.busy.Seconds()
		if rate >= slowRate {
			_ = os.RemoveAll(b.dir)
			return
		}
		_ = errors.Join(os.MkdirAll(b.dir, 0o700), os.WriteFile(filepath.Join(b.dir, slowFile), []byte(strconv.Itoa(int(rate))+" B/s\n"), 0o600))
	}
	if b.added.Load() == 0 {
		return
	}
	entries, _ := os.ReadDir(b.dir)
	var copies []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && entry.Name() != slowFile {
			copies = append(copies, info)
		}
	}
	slices.SortFunc(copies, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	room := int64(basesCapacity)
	for _, info := range copies {
		room -= info.Size()
		if room < 0 {
			_ = os.Remove(filepath.Join(b.dir, info.Name()))
		}
	}
}
