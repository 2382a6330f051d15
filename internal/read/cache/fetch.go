package cache

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// maxFlights bounds the objects that have been asked of the sources and have yet to come.
	maxFlights = 1 << 16
	// Beyond crowdedFetches at once, objects that are no download's wait up to gatherFor, and go together.
	// The pool's work grows with the square of its fetches. See journal/redirector-speed.md.
	crowdedFetches = 16
	gatherFor      = 10 * time.Millisecond
	// A download is read ahead by a hundredth of the cache, within these bounds.
	minAhead = 512 << 10
	maxAhead = 32 << 20
)

var (
	errTooManyFlights = errors.New("too much is being fetched")
	errNoSource       = errors.New("no source has answered yet")
)

// flight is one object on its way. Whoever else asks for it meanwhile waits for the same.
type flight struct {
	uses int
	done chan struct{}
	err  error // set once done
	// lacking says that the servers of the newest version have answered that they don't have it.
	lacking bool
}

type failure struct {
	item fetch.Item
	err  error
}

// fetcher brings objects from the sources.
type fetcher struct {
	objects  *objects
	versions *versions
	decoded  *manifest.Cache
	// ctx outlasts the reader who asked, since others may be waiting.
	ctx     context.Context
	running sync.WaitGroup
	// failed is the last chunk that no source would either give or refuse, until a fetch succeeds.
	failed atomic.Pointer[failure]

	mu      sync.Mutex
	flights map[object.ID]*flight
	fetches int          // how many batches are on their way
	waiting []fetch.Item // the next batch, while it gathers
}

func (f *fetcher) Want(ids []object.ID) { f.start(fetch.Unsized(ids...), true) }

// start fetches, in one batch, those of the items that are neither here nor on their way.
// It returns the last item's flight, or nil if that is here.
func (f *fetcher) start(items []fetch.Item, use bool) (last *flight) {
	var lacking []fetch.Item
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, item := range items {
		last = f.flights[item.ID]
		if last == nil && !f.objects.has(item.ID, use) {
			last = &flight{done: make(chan struct{})}
			if len(f.flights) >= maxFlights || f.ctx.Err() != nil {
				last.end(errTooManyFlights)
				continue
			}
			f.flights[item.ID] = last
			lacking = append(lacking, item)
		}
		if last != nil && use {
			last.uses++
		}
	}
	switch {
	case len(lacking) == 0:
	case f.fetches < crowdedFetches || lacking[0].Size > 0:
		f.fetches++
		f.running.Go(func() { f.fly(lacking) })
	default:
		if f.waiting == nil {
			f.running.Go(f.gather)
		}
		f.waiting = append(f.waiting, lacking...)
	}
	return last
}

func (f *fetcher) gather() {
	delay.For(f.ctx, gatherFor)
	f.mu.Lock()
	items := f.waiting
	f.waiting = nil
	f.fetches++
	f.mu.Unlock()
	f.fly(items)
}

func (fl *flight) end(err error) {
	if err != nil {
		fl.err = serve.FetchError{Cause: err, Refused: isRefusal(err)}
		incomplete, _ := errors.AsType[*fetch.IncompleteError](err)
		fl.lacking = incomplete != nil && incomplete.Refusals > 0
	}
	close(fl.done)
}

func isRefusal(err error) bool {
	incomplete, _ := errors.AsType[*fetch.IncompleteError](err)
	return incomplete != nil && incomplete.Refusals > 0 && !session.IsInconclusive(err)
}

// retry fetches something again after a failure to fetch or to keep, since a listed cache gets no reader who would.
func (f *fetcher) retry(ctx context.Context) {
	if failed := f.failed.Load(); failed != nil {
		err := f.await(ctx, failed.item)
		if cause, _ := errors.AsType[serve.FetchError](err); err == nil || cause.Refused {
			f.failed.CompareAndSwap(failed, nil)
		}
	}
	f.objects.saveUnsaved()
}

func (f *fetcher) fly(items []fetch.Item) {
	generation := f.objects.currentGeneration()
	came := make(map[object.ID]bool, len(items))
	ahead := items[0].Size > 0 // only a download knows its objects' sizes
	err := errNoSource
	if s := f.versions.newest(); s != nil {
		err = s.Fetch(f.ctx, items, func(o object.Object) error {
			f.objects.put(o, generation, ahead)
			came[o.ID] = true
			f.land(o.ID, nil)
			return nil
		})
	}
	if err == nil {
		f.failed.Store(nil)
	}
	for _, item := range items {
		if !came[item.ID] {
			if item.Size > 0 && !isRefusal(err) { // a stranger may ask by hash for what never existed
				f.failed.Store(&failure{item, err})
			}
			f.land(item.ID, err)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.fetches--
}

func (f *fetcher) land(id object.ID, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	fl := f.flights[id]
	delete(f.flights, id)
	for range min(fl.uses, maxUses) {
		f.objects.has(id, true)
	}
	fl.end(err)
}

// await returns once an object has been at hand.
func (f *fetcher) await(ctx context.Context, item fetch.Item) error {
	fl := f.start([]fetch.Item{item}, false)
	if fl == nil {
		return nil
	}
	select {
	case <-fl.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if fl.lacking {
		if s, _ := f.versions.get(serve.VersionRead(ctx)); s != nil && s != f.versions.newest() {
			return f.fetchOld(ctx, s, item)
		}
	}
	return fl.err
}

// fetchOld fetches an object that the newest version's servers lack. Only its own version's session
// can find a mirror that still has that, or learn that it has expired since its hold was last renewed.
func (f *fetcher) fetchOld(ctx context.Context, s *session.Session, item fetch.Item) error {
	generation := f.objects.currentGeneration()
	err := s.Fetch(ctx, []fetch.Item{item}, func(o object.Object) error {
		f.objects.put(o, generation, item.Size > 0)
		return nil
	})
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fail.ErrExpired):
		return serve.Expired(s.Root().Version)
	}
	return serve.FetchError{Cause: err, Refused: isRefusal(err)}
}

func itemOf(chunk manifest.Chunk) fetch.Item { return fetch.Item{ID: chunk.ID, Size: int(chunk.Size)} }

// Chunks reads ahead of a download. It yields none before it has fetched the first chunk that it lacks.
// So with the sources down, a file that is cached in part gets a 503, and isn't cut off.
func (f *fetcher) Chunks(ctx context.Context, file manifest.Entry, from, to uint64) iter.Seq2[manifest.Chunk, error] {
	ahead := uint64(min(max(f.objects.limit()/100, minAhead), maxAhead))
	return func(yield func(manifest.Chunk, error) bool) {
		var window []manifest.Chunk // wanted, and not yet yielded
		wantedTo := from
		for begun := false; from < to; begun = true {
			var err error
			if wantedTo < min(to, from+ahead/2) {
				window, err = f.wantMore(ctx, window, file, wantedTo, min(to, from+ahead))
			}
			if err == nil && !begun {
				err = f.awaitFirstLacking(ctx, file, from, to)
			}
			if err == nil {
				err = f.await(ctx, itemOf(window[0]))
			}
			if err != nil {
				yield(manifest.Chunk{}, err)
				return
			}
			if !yield(window[0], nil) {
				return
			}
			from, wantedTo = endOf(window[0]), endOf(window[len(window)-1])
			window = window[1:]
		}
	}
}

func endOf(chunk manifest.Chunk) uint64 { return chunk.Offset + chunk.Size }

// wantMore wants the chunks that hold the bytes in [from, to), and appends them to a window.
func (f *fetcher) wantMore(ctx context.Context, window []manifest.Chunk, file manifest.Entry, from, to uint64) ([]manifest.Chunk, error) {
	var items []fetch.Item
	for chunk, err := range manifest.Chunks(ctx, f, file, from) {
		if err != nil {
			return nil, err
		}
		window = append(window, chunk)
		items = append(items, itemOf(chunk))
		if endOf(chunk) >= to {
			break
		}
	}
	f.start(items, true)
	return window, nil
}

func (f *fetcher) awaitFirstLacking(ctx context.Context, file manifest.Entry, from, to uint64) error {
	for chunk, err := range manifest.Chunks(ctx, f, file, from) {
		if err != nil {
			return err
		}
		if !f.objects.has(chunk.ID, false) {
			return f.await(ctx, itemOf(chunk))
		}
		if endOf(chunk) >= to {
			break
		}
	}
	return nil
}

// Load returns a node. One that is only in memory is fetched again too, so that a restart finds it.
func (f *fetcher) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	f.Want([]object.ID{id})
	return f.decoded.Load(ctx, id)
}

// Get returns an object, fetching it if need be.
func (f *fetcher) Get(ctx context.Context, id object.ID) (o object.Object, err error) {
	err = serve.Fetching(ctx, f.Await, func() (err error) {
		o, err = f.objects.Get(ctx, id)
		return err
	})
	return o, err
}

func (f *fetcher) Await(ctx context.Context, id object.ID) error {
	return f.await(ctx, fetch.Item{ID: id})
}

// wait returns when nothing is being fetched. The context must have ended.
func (f *fetcher) wait() {
	f.start(nil, false) // takes the lock, after which no flight starts
	f.running.Wait()
}
