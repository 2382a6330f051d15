package cache

import (
	"context"
	"errors"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	blockBytes = 1 << 20
	// placeBytes is what a node costs outside its block: its ID twice, its place, and the map's slack.
	placeBytes = 112
)

// A nodeTable keeps packed nodes in large blocks, and drops the oldest block when it is full.
// It has no pointer for each node, since marking those made most of a redirector's slowest requests.
type nodeTable struct {
	mu     sync.RWMutex
	places map[object.ID]nodePlace
	blocks []nodeBlock // oldest first
	first  uint32      // the number of blocks[0]
	room   int
}

type nodePlace struct{ block, from, to uint32 }

// A nodeBlock only grows, so a node that was taken from it stays good.
type nodeBlock struct {
	bytes []byte
	ids   []object.ID
}

func newNodeTable(bytes int) *nodeTable {
	return &nodeTable{places: map[object.ID]nodePlace{}, room: bytes}
}

// get returns nil if the node isn't there.
func (t *nodeTable) get(id object.ID) manifest.Packed {
	t.mu.RLock()
	defer t.mu.RUnlock()
	at, found := t.places[id]
	if !found {
		return nil
	}
	return t.blocks[at.block-t.first].bytes[at.from:at.to]
}

// isFull reports whether more nodes may push others out.
func (t *nodeTable) isFull() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.room < 2*blockBytes
}

var errNotInMemory = errors.New("the node is not in memory")

// Load is for [manifest.Loader], which a search doesn't use.
func (*nodeTable) Load(context.Context, object.ID) (*manifest.Node, error) {
	return nil, errNotInMemory
}

// Search is for [manifest.Searcher].
func (t *nodeTable) Search(_ context.Context, id object.ID, name string) (manifest.Step, error) {
	if node := t.get(id); node != nil {
		return node.Search(name), nil
	}
	return manifest.Step{}, errNotInMemory
}

// put returns its own copy of the node.
func (t *nodeTable) put(id object.ID, node manifest.Packed) manifest.Packed {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at, found := t.places[id]; found {
		return t.blocks[at.block-t.first].bytes[at.from:at.to]
	}
	if n := len(t.blocks); n == 0 || len(t.blocks[n-1].bytes)+len(node) > blockBytes {
		t.blocks = append(t.blocks, nodeBlock{bytes: make([]byte, 0, blockBytes)})
		t.room -= blockBytes
	}
	last := &t.blocks[len(t.blocks)-1]
	t.places[id] = nodePlace{t.first + uint32(len(t.blocks)-1), uint32(len(last.bytes)), uint32(len(last.bytes) + len(node))}
	last.bytes, last.ids = append(last.bytes, node...), append(last.ids, id)
	for t.room -= placeBytes; t.room < 0 && len(t.blocks) > 1; t.first++ {
		for _, old := range t.blocks[0].ids {
			delete(t.places, old)
		}
		t.room += blockBytes + placeBytes*len(t.blocks[0].ids)
		t.blocks[0] = nodeBlock{}
		t.blocks = t.blocks[1:]
	}
	return last.bytes[len(last.bytes)-len(node):]
}
