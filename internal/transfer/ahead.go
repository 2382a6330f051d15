package transfer

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/manifest"
)

const (
	// A reader takes readerShare of a node's child nodes, and looks at no more
	// than readerReach references beneath each.
	readerShare = 8
	readerReach = 64
	maxReaders  = 16
)

// readAhead has spare cores ask the store what the walk is about to, so that
// the answers and the nodes are in its caches. Reading them is most of the
// walker's work, which on a fast link is what a copy waits for.
func (w *walker) readAhead(ctx context.Context, node *manifest.Node) {
	var ahead []manifest.Ref
	for ref := range node.Refs() {
		if ref.Node {
			ahead = append(ahead, ref)
		}
	}
	// The walker is at the first share as soon as a reader could be.
	for share := range slices.Chunk(ahead[min(readerShare, len(ahead)):], readerShare) {
		w.readers.TryGo(func() error {
			for _, ref := range share {
				w.glance(ctx, ref, readerReach)
			}
			return nil
		})
	}
}

// glance returns what is left of its reach. Failures are for the walker to meet.
func (w *walker) glance(ctx context.Context, ref manifest.Ref, reach int) int {
	reach--
	if held, err := holds(w.store, ref); held || err != nil || !ref.Node {
		return reach
	}
	if node, err := w.store.Nodes().Load(ctx, ref.ID); err == nil {
		for child := range node.Refs() {
			if reach == 0 {
				break
			}
			reach = w.glance(ctx, child, reach)
		}
	}
	return reach
}
