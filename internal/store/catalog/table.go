package catalog

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/klauspost/compress/zstd"
)

// maxOpenBytes is how much of a table stays uncompressed. Most tables are smaller.
const maxOpenBytes = 2 << 20

// A table is the catalog's map in memory. Keys that differ only in their last two digits share a
// page, and the pages that haven't been used lately are compressed. A version's root then takes
// about 200 bytes, and not 500. It is safe for concurrent use.
type table struct {
	mu         sync.Mutex
	compressed map[string][]byte // no page that has changed since it was opened
	open       *simplelru.LRU[string, page]
	openBytes  int
	encoder    *zstd.Encoder // nil until a page is compressed
	decoder    *zstd.Decoder
	buffers    [2][]byte
	// unnumbered has the other keys, which are few.
	unnumbered page
}

type page map[string][]byte

func newTable() *table {
	open, _ := simplelru.NewLRU[string, page](math.MaxInt, nil) // fails only for a size below 1
	return &table{compressed: map[string][]byte{}, open: open, unnumbered: page{}}
}

// pageName returns "" for a key that doesn't end in two digits.
func pageName(key string) string {
	if len(key) < 3 || strings.Trim(key[len(key)-2:], "0123456789") != "" {
		return ""
	}
	return key[:len(key)-2]
}

func (t *table) get(key string) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.page(pageName(key))[key]
}

// set keeps value, or with an empty one deletes the key. It returns the old value.
func (t *table) set(key string, value []byte) (old []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	name := pageName(key)
	p := t.page(name)
	if old = p[key]; bytes.Equal(old, value) {
		return old
	}
	if p == nil {
		p = page{}
		t.add(name, p)
	}
	p[key] = value
	if len(value) == 0 {
		delete(p, key)
	}
	if name != "" {
		t.grow(len(value) - len(old))
		delete(t.compressed, name)
	}
	if len(p) == 0 {
		t.open.Remove(name)
	}
	return old
}

// under yields the keys that have a prefix, a page at a time, with their values.
func (t *table) under(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, name := range t.pageNames() {
			if !strings.HasPrefix(name, prefix) && !strings.HasPrefix(prefix, name) {
				continue
			}
			t.mu.Lock()
			p := maps.Clone(t.page(name))
			t.mu.Unlock()
			for key, value := range p.sorted() {
				if strings.HasPrefix(key, prefix) && !yield(key, value) {
					return
				}
			}
		}
	}
}

func (p page) sorted() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(p)) {
			if !yield(key, p[key]) {
				return
			}
		}
	}
}

func (t *table) pageNames() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	names := slices.AppendSeq(append(t.open.Keys(), ""), maps.Keys(t.compressed))
	slices.Sort(names)
	return slices.Compact(names)
}

// page returns a page open, or nil if there is none. It needs mu, as do the methods below.
func (t *table) page(name string) page {
	if name == "" {
		return t.unnumbered
	}
	if p, ok := t.open.Get(name); ok || t.compressed[name] == nil {
		return p
	}
	p := t.decompress(t.compressed[name])
	t.add(name, p)
	return p
}

func (t *table) add(name string, p page) {
	t.open.Add(name, p)
	t.grow(p.bytes())
}

// grow counts more open bytes, and closes pages to make room, but never the last one used.
func (t *table) grow(bytes int) {
	for t.openBytes += bytes; t.openBytes > maxOpenBytes && t.open.Len() > 1; {
		name, oldest, _ := t.open.RemoveOldest()
		t.openBytes -= oldest.bytes()
		if t.compressed[name] == nil {
			t.compressed[name] = t.compress(oldest)
		}
	}
}

func (p page) bytes() (total int) {
	for _, value := range p {
		total += len(value)
	}
	return total
}

func (t *table) compress(p page) []byte {
	if t.encoder == nil { // these fail only for bad options
		t.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(64<<10), zstd.WithEncoderCRC(false))
		t.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	}
	plain := t.buffers[0][:0]
	for key, value := range p {
		plain = appendField(appendField(plain, []byte(key)), value)
	}
	t.buffers = [2][]byte{plain, t.encoder.EncodeAll(plain, t.buffers[1][:0])}
	return bytes.Clone(t.buffers[1])
}

func (t *table) decompress(compressed []byte) page {
	rest, err := t.decoder.DecodeAll(compressed, nil)
	if err != nil {
		panic(err) // it has never left this process's memory
	}
	p := make(page, 100)
	for len(rest) > 0 {
		var key, value []byte
		key, rest, _ = cutField(rest)
		value, rest, _ = cutField(rest)
		p[string(key)] = value
	}
	return p
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func cutField(data []byte) (field, rest []byte, ok bool) {
	length, n := binary.Uvarint(data)
	if n <= 0 || length > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n:][:length:length], data[n:][length:], true
}
