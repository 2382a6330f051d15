package transfer

import (
	"context"

	"github.com/harborline/slipway/internal/manifest"
)

const (
	// parallelFrom is the rate, in bytes a second, from which the walker needs help.
	parallelFrom = 50e6
	// The walker has up to readerWindow of a node's child nodes read ahead, as many
	// as should hold readerLead references if they are like the last.
	readerWindow, readerLead = 16, 8 << 10
	// Fewer references than readerLeast are not worth handing to another core.
	readerLeast = 16
	// readerReach bounds the references in one sketch, at 100 bytes each, and
	// maxSketches the sketches at all levels of the tree.
	readerReach, maxSketches = 2 << 10, 64
)

// sketch is a reference, with as much as has been found out about it.
type sketch struct {
	manifest.Ref
	asked, held bool     // what the store said of it
	children    []sketch // nil until its node has been read
	reading     *reading // set while a reader has the fields above
}

// reading is a spare core's work on a sketch.
type reading struct {
	done    chan struct{}
	arrived int64 // the steps whose blobs were all in the store before it began
}

func sketchChildren(node *manifest.Node, parent manifest.Ref) []sketch {
	sketches := make([]sketch, 0, len(node.Links)+len(node.Entries))
	for ref := range children(node, parent) {
		sketches = append(sketches, sketch{Ref: ref})
	}
	return sketches
}

// readAhead has spare cores fill in the sketches that the walk is about to reach.
// Reading nodes and asking the store is most of the walker's work, which on a fast
// link is what a copy waits for. size is the references beneath the last child.
func (w *walker) readAhead(ctx context.Context, ahead []sketch, size int) {
	if size < readerLeast || !w.parallel {
		return
	}
	window := min(readerLead/size, readerWindow)
	for i := 0; i < len(ahead) && window > 0 && w.sketches < maxSketches; i++ {
		s := &ahead[i]
		if !s.Node {
			continue
		}
		window--
		if s.reading == nil && s.children == nil && !s.held {
			r := &reading{make(chan struct{}), w.arrived.Load()}
			s.reading = r
			w.sketches++
			w.readers.Go(func() {
				defer close(r.done)
				w.fill(ctx, s, readerReach)
			})
		}
	}
}

// fill returns what is left of its reach. Failures are for the walker to meet.
func (w *walker) fill(ctx context.Context, s *sketch, reach int) int {
	held, err := holds(w.store, s.Ref)
	s.asked = err == nil
	s.held = held
	if held || err != nil || !s.Node || reach <= 0 || ctx.Err() != nil {
		return reach
	}
	if node, err := w.store.Nodes().Load(ctx, s.ID); err == nil {
		s.children = sketchChildren(node, s.Ref)
		reach -= len(s.children)
		for i := range s.children {
			reach = w.fill(ctx, &s.children[i], reach)
		}
	}
	return reach
}

// collect waits for a sketch's reader, if it has one. The answers hold as of the
// steps that had arrived when that began, or else as of inherited.
func (w *walker) collect(s *sketch, inherited int64) (asOf int64) {
	if s.reading == nil {
		return inherited
	}
	<-s.reading.done
	w.sketches--
	return s.reading.arrived
}
