// Package catalog is the small durable map in which a store keeps what its
// packs cannot tell: refs, expiry, leases and its owner's notes.
//
// The file is a log of checksummed lines. Each line is written twice, over a sector
// apart, so that a bad sector loses nothing. It stands alone, so that a torn write
// loses only itself. After any failed write the log is rewritten from memory, never
// appended to. It is a [disk.Log], so an expiry can be recorded on a full disk.
package catalog

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/harborline/slipway/internal/store/disk"
)

const (
	// FileName is the log's name in its directory.
	FileName = "catalog"

	formatKey, format = "format", "1"
	// A line that deletes spacedKey says that the copies of each line are over a sector apart.
	// Release 0.4.0 puts them side by side, and drops that line when it rewrites the log.
	spacedKey = "spaced"
)

// Catalog is safe for concurrent use. Reads never wait for the disk.
type Catalog struct {
	slack int64

	writing  sync.Mutex
	log      *disk.Log
	unsynced bool
	waiting  queue

	values *table // changed under writing
	size   atomic.Int64
	stored atomic.Bool
}

// Open reads the catalog in dir, or starts an empty one. It writes nothing, so
// it works on a full disk. damaged counts the lines that it had to skip.
// The log is padded by a quarter of slack, and rewritten before it outgrows twice its content by an eighth.
func Open(dir disk.Dir, slack int64) (c *Catalog, damaged int, err error) {
	c = &Catalog{slack: slack, log: disk.NewLog(dir, FileName, 0o666, slack/4), values: newTable()}
	c.assign(formatKey, []byte(format))
	var spaced bool
	badSector, err := readLines(dir, func(line []byte) {
		if key, value, ok := parseLine(line); ok {
			c.assign(key, value)
			c.stored.Store(true)
			spaced = spaced || key == spacedKey
		} else {
			damaged++
		}
	})
	if errors.Is(err, fs.ErrNotExist) {
		return c, 0, nil
	}
	if badSector != nil {
		c.log.Retire()
		damaged++
		if !spaced {
			err = badSector
		}
	}
	if errors.Is(err, syscall.EIO) {
		// To go on without part of it would free what that part keeps, though the disk may recover.
		return nil, 0, fmt.Errorf("%w; if that lasts and another server has the versions, delete the file and start again", err)
	}
	if err != nil {
		return nil, 0, err
	}
	if found := string(c.Get(formatKey)); found != format {
		return nil, 0, fmt.Errorf("the store has format %q, and this program reads format %s", found, format)
	}
	// The last process may have died between a write and its sync.
	log := dir.File(FileName, nil)
	return c, damaged, errors.Join(disk.UnlessReadOnly(log.Sync()), log.Close(), disk.UnlessReadOnly(dir.Sync()))
}

// Get returns a key's value, which must not be changed, or nil.
func (c *Catalog) Get(key string) []byte { return c.values.get(key) }

// Under yields the keys that have a prefix, without it, and their values.
func (c *Catalog) Under(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for key, value := range c.values.under(prefix) {
			if !yield(key[len(prefix):], value) {
				return
			}
		}
	}
}

// Set durably gives a key a value; an empty one deletes it. After an error the
// key keeps its old value, though the new one may appear after a crash.
func (c *Catalog) Set(key string, value []byte) error { return c.SetAll(map[string][]byte{key: value}) }

// SetAll is Set for many keys, with one sync. After a crash, only some of them may have been set.
// Calls that wait together share that sync.
func (c *Catalog) SetAll(values map[string][]byte) error {
	own := c.waiting.add(values)
	c.writing.Lock()
	defer c.writing.Unlock()
	if own.saved {
		return nil
	}
	if group := c.waiting.takeWith(own); len(group) > 1 && c.set(merge(group), true) == nil {
		for _, member := range group {
			member.saved = true
		}
		return nil
	}
	return c.set(values, true) // alone, since a full disk may have room for it, and not for the group
}

// SetLazily is Set, except that a power cut before the next Set or Sync may undo it.
func (c *Catalog) SetLazily(key string, value []byte) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.set(map[string][]byte{key: value}, false)
}

// set needs writing.
func (c *Catalog) set(values map[string][]byte, sync bool) error {
	if err := c.write(values, sync); err != nil {
		return err
	}
	for key, value := range page(values).sorted() {
		c.assign(key, bytes.Clone(value))
	}
	return nil
}

// write appends changes to the log, or rewrites it with them.
func (c *Catalog) write(changes map[string][]byte, sync bool) error {
	for key, value := range changes {
		if len(value) > bufferSize && linesSize(key, value) > c.Size()/4 { // to append would take its lines' size in memory
			return c.rewrite(changes)
		}
	}
	lines := encode(changes)
	if !c.log.IsOpen() || c.log.Len()+int64(len(lines)) > 2*c.Size()+c.slack/8 || !c.log.Fits(len(lines)) {
		return c.rewrite(changes)
	}
	c.unsynced = true
	if err := c.log.Append(lines); err != nil {
		return err
	}
	if !sync {
		return nil
	}
	if err := c.log.Sync(); err != nil {
		return err
	}
	c.unsynced = false
	return nil
}

// Sync makes the disk hold exactly what Get returns.
func (c *Catalog) Sync() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	switch {
	case !c.unsynced:
		return nil
	case !c.log.IsOpen():
		return c.rewrite(nil)
	}
	if err := c.log.Sync(); err != nil {
		return err
	}
	c.unsynced = false
	return nil
}

// Stored reports whether there is a file with any sound line.
func (c *Catalog) Stored() bool { return c.stored.Load() }

// Size returns about how many bytes a rewrite of the log takes.
func (c *Catalog) Size() int64 { return c.size.Load() }

// Footprint returns the disk space that the catalog takes.
func (c *Catalog) Footprint() int64 { return c.log.Footprint() }

// Close releases the file without syncing it.
func (c *Catalog) Close() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.log.Close()
}

func (c *Catalog) rewrite(changes map[string][]byte) error {
	last := page{spacedKey: nil}
	maps.Copy(last, changes)
	values := func(yield func(string, []byte) bool) {
		for key, value := range c.values.under("") {
			if _, changed := last[key]; !changed && !yield(key, value) {
				return
			}
		}
		last.sorted()(yield)
	}
	err := c.log.RewriteWith(func(file io.Writer) error {
		out := bufio.NewWriterSize(file, int(min(c.Size()+16*disk.Sector, bufferSize)))
		writeTwice(out, values)
		return out.Flush()
	})
	if err != nil {
		c.unsynced = c.unsynced || errors.Is(err, disk.ErrInDoubt)
		return err
	}
	c.log.Fits(0) // which pads it, and makes the spare
	c.unsynced = false
	c.stored.Store(true)
	return nil
}

func (c *Catalog) assign(key string, value []byte) {
	old := c.values.set(key, value)
	c.size.Add(linesSize(key, value) - linesSize(key, old))
}

func linesSize(key string, value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	return 2 * int64(base64.StdEncoding.EncodedLen(2+len(key)+len(value)+disk.ChecksumSize)+2)
}
