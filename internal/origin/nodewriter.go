package origin

import (
	"cmp"
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
)

// nodesPerRun is how many nodes one goroutine takes at a time. They come children
// first, so in a long run most nodes find theirs already sealed.
const nodesPerRun = 128

// A nodeWriter stores and seals new manifest nodes while the next are built.
type nodeWriter struct {
	store       *store.Store
	ctx         context.Context // ends at the first failure
	workers     *errgroup.Group
	run         []object.Object
	compressors *sync.Pool
	charge      func(object.Object) error // asks for room
}

func newNodeWriter(ctx context.Context, s *store.Store, compressors *sync.Pool, charge func(object.Object) error) *nodeWriter {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), 16))
	return &nodeWriter{store: s, compressors: compressors, ctx: ctx, workers: workers, charge: charge}
}

func (s *nodeWriter) Put(node object.Object) error {
	if err := cmp.Or(context.Cause(s.ctx), s.charge(node)); err != nil {
		return err
	}
	s.run = append(s.run, node)
	if len(s.run) == nodesPerRun {
		s.dispatch()
	}
	return nil
}

func (s *nodeWriter) dispatch() {
	run := s.run
	s.run = nil
	s.workers.Go(func() (err error) {
		w := s.store.NewWriter()
		compressor := s.compressors.Get().(*object.Compressor)
		defer s.compressors.Put(compressor)
		for _, node := range run {
			err = cmp.Or(err, w.Put(compressor.Compress(node)))
		}
		if err := cmp.Or(w.Flush(), err); err != nil {
			return err
		}
		for _, node := range run {
			_ = s.store.Seal(s.ctx, node.ID) // a head start: the root's seal is what counts
		}
		return nil
	})
}

// Close returns once every node is stored.
func (s *nodeWriter) Close() error {
	s.dispatch()
	return s.workers.Wait()
}

// A previewWriter stores the nodes of a stage's preview. They are never sent, and the next
// builder replaces most of them, so they are neither compressed nor sealed.
type previewWriter struct {
	to     *store.Writer
	charge func(object.Object) error
}

func (w previewWriter) Put(node object.Object) error {
	if err := w.charge(node); err != nil {
		return err
	}
	return w.to.Put(node)
}

func (w previewWriter) Close() error { return w.to.Flush() }
