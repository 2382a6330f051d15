package workcopy

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A cursor reads a record from one goroutine. It is quickest when successive
// calls are for nearby paths. Its first error sticks, and close returns it.
type cursor struct {
	it      *pebble.Iterator // nil over an empty record
	key     []byte
	scratch page
	err     error
}

func (r record) cursor() *cursor {
	c := new(cursor)
	if r.db != nil {
		c.it, c.err = r.db.NewIter(nil)
	}
	return c
}

func (c *cursor) close() error {
	if c.it == nil {
		return c.err
	}
	return cmp.Or(c.err, c.it.Close())
}

// at notes the outcome of a move, and reports whether the key has the prefix.
func (c *cursor) at(valid bool, prefix []byte) bool {
	if !valid && c.err == nil && c.it.Error() != nil {
		c.err = fmt.Errorf("read the working copy's record: %w", c.it.Error())
	}
	return valid && c.err == nil && bytes.HasPrefix(c.it.Key(), prefix)
}

func (c *cursor) value() (k fileState) {
	value, err := c.it.ValueAndErr()
	if err == nil {
		k, _, err = parseState(value)
	}
	if err != nil {
		c.err = fmt.Errorf("the working copy's record of %q: %w", KeyPath(c.it.Key()), err)
	}
	return k
}

// get returns what path last held.
func (c *cursor) get(path string) fileState {
	c.key = AppendKey(c.key[:0], path)
	if c.it == nil || !c.at(c.it.SeekGE(c.key), c.key) || len(c.it.Key()) != len(c.key) {
		return fileState{}
	}
	return c.value()
}

// A page is some of a directory's recorded entries, in tree order. Each is followed by
// everything beneath it, unless that is over batchSize entries. Most directories are small, and
// reading straight through one is far cheaper than seeking past it and back.
type page []pageEntry

type pageEntry struct {
	fileState
	depth   int
	omitted bool // the page leaves out the entries beneath this one
}

// children yields the page's topmost entries, each with those beneath it.
func (e page) children(yield func(*pageEntry, page) bool) {
	for end := 0; len(e) > 0; e = e[end:] {
		for end = 1; end < len(e) && e[end].depth > e[0].depth; {
			end++
		}
		if !yield(&e[0], e[1:end]) {
			return
		}
	}
}

// pages yields all of dir, in pieces of about batchSize. The cursor may be
// used in between.
func (c *cursor) pages(dir string) iter.Seq[page] {
	return func(yield func(page) bool) {
		after := ""
		for more := c.it != nil; more; {
			after, more = c.readPage(dir, after)
			if len(c.scratch) == 0 || !yield(slices.Clone(c.scratch)) {
				return
			}
		}
	}
}

// readPage fills scratch from the children of dir that sort after a name.
func (c *cursor) readPage(dir, after string) (last string, more bool) {
	c.key = append(AppendKey(c.key[:0], dir), 0)
	c.scratch = c.scratch[:0]
	nameAt := len(c.key)
	child := 0
	beyond := func(name string) bool { // moves past the name and all beneath it
		c.key = append(append(c.key[:nameAt], name...), 1)
		return c.it.SeekGE(c.key)
	}
	for valid := beyond(after); c.at(valid, c.key[:nameAt]); {
		path := c.it.Key()[nameAt:]
		depth := bytes.Count(path, []byte{0})
		switch {
		case depth == 0 && len(c.scratch) >= batchSize:
			return c.scratch[child].Name, true
		case depth > 0 && len(c.scratch) > child+batchSize:
			c.scratch[child].omitted = true
			c.scratch = c.scratch[:child+1]
			valid = beyond(c.scratch[child].Name)
		default:
			if depth == 0 {
				child = len(c.scratch)
			}
			entry := pageEntry{fileState: c.value(), depth: depth}
			entry.Name = string(path[bytes.LastIndexByte(path, 0)+1:])
			c.scratch = append(c.scratch, entry)
			valid = c.it.Next()
		}
	}
	return "", false
}

// hasMoreThan reports whether dir has more than n children.
func (c *cursor) hasMoreThan(dir string, n int) bool {
	for piece := range c.pages(dir) {
		for range piece.children {
			n--
			if n < 0 {
				return true
			}
		}
	}
	return false
}

// entries yields the whole record in tree order. The cursor has no other use meanwhile.
func (c *cursor) entries(yield func(string, fileState) bool) { c.beneath("")(yield) }

// beneath is entries for what one directory holds, at any depth.
func (c *cursor) beneath(dir string) iter.Seq2[string, fileState] {
	return func(yield func(string, fileState) bool) {
		start := append(AppendKey(nil, dir), 0)
		for valid := c.it != nil && c.at(c.it.SeekGE(start), start); valid; valid = c.at(c.it.Next(), start) {
			if !yield(KeyPath(c.it.Key()), c.value()) {
				return
			}
		}
	}
}

// isDirty reports whether path may no longer hold what the base does.
func (c *cursor) isDirty(path string) bool {
	c.key = AppendKey(append(c.key[:0], dirtyPrefix...), path)
	return c.it != nil && c.at(c.it.SeekGE(c.key), c.key) && len(c.it.Key()) == len(c.key)
}

// dirtyPaths yields the dirty paths in tree order. The cursor has no other use meanwhile.
func (c *cursor) dirtyPaths(yield func(string) bool) {
	prefix := []byte(dirtyPrefix)
	for valid := c.it != nil && c.at(c.it.SeekGE(prefix), prefix); valid; valid = c.at(c.it.Next(), prefix) {
		if !yield(KeyPath(c.it.Key()[len(prefix):])) {
			return
		}
	}
}
