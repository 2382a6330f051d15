package cache

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/serve"
)

// nodeReads bounds the threads that a slow disk can hold.
const nodeReads = 16

// Manifests finds paths in any version, from folders' nodes that it keeps in memory: about 85 bytes for each file.
// It is for a caller that finds far more files than it reads. See journal/redirector-speed.md.
type Manifests struct {
	fetcher *fetcher
	nodes   *nodeTable
	reads   *semaphore.Weighted
}

// NewManifests returns manifests that use up to so many bytes.
func (c *Cache) NewManifests(bytes int) *Manifests {
	return &Manifests{c.fetcher, newNodeTable(bytes), semaphore.NewWeighted(nodeReads)}
}

// Tree reads a version, which needn't be open.
func (m *Manifests) Tree(root trust.SignedRoot) manifest.Tree {
	return manifest.Tree{Nodes: m, Root: root.Tree}
}

// Find follows symlinks, and gives an absent entry for a path that leads nowhere.
func (m *Manifests) Find(ctx context.Context, root trust.SignedRoot, path string) (manifest.Entry, error) {
	ctx, tree := serve.ForVersion(ctx, root.Version), m.Tree(root)
	entry, err := tree.Find(ctx, path)
	if err != nil || entry.Kind == manifest.File {
		return entry, err
	}
	_, entry, err = tree.Resolve(ctx, path)
	if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
		return manifest.Entry{}, nil
	}
	return entry, err
}

// Load is for [manifest.Loader].
func (m *Manifests) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	return m.fetcher.Load(ctx, id)
}

// Search is for [manifest.Searcher].
func (m *Manifests) Search(ctx context.Context, id object.ID, name string) (step manifest.Step, err error) {
	if node := m.nodes.get(id); node != nil {
		return node.Search(name), nil
	}
	m.fetcher.Want([]object.ID{id})
	err = serve.Fetching(ctx, m.fetcher.Await, func() error {
		if err := m.reads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer m.reads.Release(1)
		o, err := m.fetcher.objects.Get(ctx, id)
		if err != nil {
			return err
		}
		node, err := m.keep(o)
		if err == nil {
			step = node.Search(name)
		}
		return err
	})
	return step, err
}

func (m *Manifests) keep(o object.Object) (*manifest.Node, error) {
	node, err := manifest.Decode(o.Plain)
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", o.ID, err)
	}
	m.nodes.put(o.ID, node.Pack(make([]byte, 0, len(o.Plain)+len(o.Plain)/8)))
	return node, nil
}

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

func (t *nodeTable) put(id object.ID, node manifest.Packed) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, found := t.places[id]; found {
		return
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
}
