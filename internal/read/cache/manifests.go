package cache

import (
	"context"
	"errors"
	"fmt"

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

// FindAtHand is Find that never waits. It finds only a file, behind no symlink and only nodes that are in memory.
func (m *Manifests) FindAtHand(root trust.SignedRoot, path string) (_ manifest.Entry, found bool) {
	entry, err := manifest.Tree{Nodes: m.nodes, Root: root.Tree}.Find(context.Background(), path)
	return entry, err == nil && entry.Kind == manifest.File
}

// Find follows symlinks, and gives an absent entry for a path that leads nowhere.
func (m *Manifests) Find(ctx context.Context, root trust.SignedRoot, path string) (manifest.Entry, error) {
	if entry, found := m.FindAtHand(root, path); found {
		return entry, nil
	}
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
func (m *Manifests) Search(ctx context.Context, id object.ID, name string) (manifest.Step, error) {
	node := m.nodes.get(id)
	if node == nil {
		m.fetcher.Want([]object.ID{id})
		var err error
		if node, err = m.fetch(ctx, id); err != nil {
			return manifest.Step{}, err
		}
	}
	return node.Search(name), nil
}

// fetch brings a node into memory, from the disk or else from a source.
func (m *Manifests) fetch(ctx context.Context, id object.ID) (node manifest.Packed, err error) {
	err = serve.Fetching(ctx, m.fetcher.Await, func() error {
		if err := m.reads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer m.reads.Release(1)
		node, err = m.read(id)
		return err
	})
	return node, err
}

// read brings a node from the disk into memory.
func (m *Manifests) read(id object.ID) (manifest.Packed, error) {
	if node := m.nodes.get(id); node != nil {
		return node, nil
	}
	stored, plain := object.BorrowBuffer(), object.BorrowBuffer()
	defer stored.Return()
	defer plain.Return()
	record, _, err := m.fetcher.objects.read(id, stored[:])
	if err != nil {
		return nil, err
	}
	data, err := record.Decode(plain[:0]) // it has just been verified
	if err != nil {
		return nil, err
	}
	node, err := manifest.Decode(data)
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", id, err)
	}
	return m.nodes.put(id, node.Pack(stored[:0])), nil
}
