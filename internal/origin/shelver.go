package origin

import (
	"cmp"
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
)

// shelfNodes is how many nodes one goroutine takes at a time. They come children
// first, so in a long run most nodes find theirs already sealed.
const shelfNodes = 128

// A shelver stores and seals new manifest nodes while the next are built.
type shelver struct {
	store       *store.Store
	ctx         context.Context // ends at the first failure
	workers     *errgroup.Group
	run         []object.Object
	compressors *sync.Pool
}

func (n *node) newShelver(ctx context.Context) *shelver {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), 16))
	return &shelver{store: n.store, compressors: &n.compressors, ctx: ctx, workers: workers}
}

func (s *shelver) put(node object.Object) error {
	s.run = append(s.run, node)
	if len(s.run) == shelfNodes {
		s.dispatch()
	}
	return nil
}

func (s *shelver) dispatch() {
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

// finish returns once every node is stored.
func (s *shelver) finish() error {
	s.dispatch()
	return s.workers.Wait()
}
