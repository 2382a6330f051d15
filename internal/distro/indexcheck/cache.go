package indexcheck

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
)

// settleTime is longer than any file system's tick, so a later write to a file that is this old moves its change time.
const settleTime = 2 * time.Second

// A digest stands for a value in a set. The two sets take about 100 bytes for each file.
type digest [16]byte

func digestOf(values ...any) digest {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", values))
	return digest(sum[:])
}

// A fileState differs once a file has been written or replaced.
type fileState struct {
	inode             uint64
	size              int64
	changed, modified int64
}

func stateOf(file *os.File) (fileState, error) {
	var st unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &st)
	return fileState{st.Ino, st.Size, st.Ctim.Nano(), st.Mtim.Nano()}, err
}

// A cache is the set of expectations that files in some state have met. Its file is those digests, so damage only costs time.
type cache struct {
	file    string // or empty
	settled time.Time

	mu   sync.Mutex
	used map[digest]bool // false for those that only an earlier check has needed
}

func openCache(dir, tree string) *cache {
	c := &cache{settled: time.Now().Add(-settleTime), used: map[digest]bool{}}
	if dir == "" {
		return c
	}
	c.file = filepath.Join(dir, fmt.Sprintf("%x", digestOf(tree)))
	data, _ := os.ReadFile(c.file) // without it, every file is read
	for one := range slices.Chunk(data, len(digest{})) {
		if len(one) == len(digest{}) {
			c.used[digest(one)] = false
		}
	}
	return c
}

func (c *cache) has(state fileState, met expectation) bool {
	id := digestOf(state, met)
	c.mu.Lock()
	defer c.mu.Unlock()
	_, known := c.used[id]
	if known {
		c.used[id] = true
	}
	return known
}

// add takes the state from before the file was read.
func (c *cache) add(state fileState, met expectation) {
	if state.changed > c.settled.UnixNano() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.used[digestOf(state, met)] = true
}

// save writes the cache. Only a check that has seen all of a sound tree can tell what is of no more use.
func (c *cache) save(prune bool) {
	if c.file == "" {
		return
	}
	var data []byte
	for id, used := range c.used {
		if used || !prune {
			data = append(data, id[:]...)
		}
	}
	err := durable.MkdirAll(filepath.Dir(c.file), 0o700)
	if err == nil {
		err = durable.WriteFile(c.file, data, 0o600)
	}
	if err != nil {
		slog.Warn("the next check will read every file again", "error", err)
	}
}
