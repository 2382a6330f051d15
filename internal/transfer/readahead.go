package transfer

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
)

const (
	// parallelFrom is the rate, in bytes a second, from which the walker needs help.
	parallelFrom = 50e6
	// The walker has up to readerWindow of a node's child nodes read ahead, as many
	// as should hold readerLead references if they are like the last.
	readerWindow, readerLead = 16, 8 << 10
	// Fewer references than readerLeast are not worth handing to another core.
	readerLeast = 16
	// readerReach bounds the references that one reader looks up, at 100 bytes each.
	// maxReadAhead bounds the readers' results held at all levels of the tree.
	readerReach, maxReadAhead = 2 << 10, 64
)

// A refInfo is a reference, with what has been looked up about it so far.
type refInfo struct {
	manifest.Ref
	checked, held bool          // whether the store has been asked for it, and its answer
	children      []refInfo     // nil until its node has been read
	job           *readAheadJob // set while a reader has the fields above
}

// A readAheadJob fills in a refInfo on another goroutine, a "reader".
type readAheadJob struct {
	done    chan struct{}
	arrived int64 // the steps whose blobs were all in the store before it began
}

func childInfos(node *manifest.Node, parent manifest.Ref) []refInfo {
	infos := make([]refInfo, 0, len(node.Links)+len(node.Entries))
	for ref := range children(node, parent) {
		infos = append(infos, refInfo{Ref: ref})
	}
	return infos
}

// readAhead starts readers on the subtrees that the walk is about to reach. Loading nodes and
// asking the store is most of the walker's work, and on a fast link that limits the copy. size
// is the number of references beneath the child just visited.
func (w *walker) readAhead(ctx context.Context, ahead []refInfo, size int) {
	if size < readerLeast || !w.parallel {
		return
	}
	window := min(readerLead/size, readerWindow)
	for i := 0; i < len(ahead) && window > 0 && w.readingAhead < maxReadAhead; i++ {
		s := &ahead[i]
		if !s.Node {
			continue
		}
		window--
		if s.job == nil && s.children == nil && !s.held {
			r := &readAheadJob{make(chan struct{}), w.arrived.Load()}
			s.job = r
			w.readingAhead++
			w.readers.Go(func() {
				defer close(r.done)
				w.fill(ctx, s, readerReach)
			})
		}
	}
}

// fill looks up s and up to reach references beneath it, and returns what is left of reach. It
// ignores failures, which the walker will meet again and report.
func (w *walker) fill(ctx context.Context, s *refInfo, reach int) int {
	held, err := holds(w.store, s.Ref)
	s.checked = err == nil
	s.held = held
	if held || err != nil || !s.Node || reach <= 0 || ctx.Err() != nil {
		return reach
	}
	if node, err := w.store.Nodes().Load(ctx, s.ID); err == nil {
		s.children = childInfos(node, s.Ref)
		reach -= len(s.children)
		for i := range s.children {
			reach = w.fill(ctx, &s.children[i], reach)
		}
	}
	return reach
}

// awaitReadAhead waits for the reader of s, if it has one. It returns how many steps had
// arrived when s was looked up: as the reader recorded, or else as inherited from its parent.
func (w *walker) awaitReadAhead(s *refInfo, inherited int64) (asOf int64) {
	if s.job == nil {
		return inherited
	}
	<-s.job.done
	w.readingAhead--
	return s.job.arrived
}
