package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
	"github.com/harborline/slipway/internal/read/session/silence"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// takedownsFile is the newest note of orders, in the state folder.
const takedownsFile = "takedowns"

const (
	askAgainAfter = 10 * time.Second
	// listenEvery is how long [Session.Listen] goes without a word from a server.
	listenEvery = 5 * time.Second

	mirrorsHeard      = 3
	secondOpinionWait = 2 * time.Second
)

var errNoNewerOrders = errors.New("it has no newer takedowns")

// takedowns is what a reader knows of the orders. As a transport, it notes the
// serial that servers put on their replies.
type takedowns struct {
	http.RoundTripper
	known    atomic.Pointer[trust.SignedTakedowns]
	adopting sync.Mutex // held to change known, whose serial only rises
	// heard is the last serial above the known one that a server has claimed.
	heard atomic.Uint64
	// highest is the highest such serial, even if no server has backed it up.
	claiming sync.Mutex
	highest  uint64
	// listened is when Listen last asked.
	listening sync.Mutex
	listened  time.Time

	// fetching is a lock, for which a read stops waiting at its timeout.
	fetching chan struct{}
	// failedAt is when no server could back a claim up. A false one then costs a
	// round of requests only every askAgainAfter.
	failedAt time.Time
	// silentAt is when a search for a lift last waited in vain for a silent server. For askAgainAfter, one denial ends the next.
	silentAt time.Time
}

func loadTakedowns(path string, transport http.RoundTripper) (*takedowns, error) {
	note, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	saved, _ := trust.ParseTakedowns(note) // a damaged one is fetched again
	t := &takedowns{RoundTripper: transport, fetching: make(chan struct{}, 1)}
	t.known.Store(&saved)
	return t, nil
}

func (t *takedowns) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	serial, _ := strconv.ParseUint(response.Header.Get(wire.HeaderTakedowns), 10, 64) // there is usually none
	if serial > t.known.Load().Serial {
		t.heard.Store(serial)
		t.claiming.Lock()
		defer t.claiming.Unlock()
		t.highest = max(t.highest, serial)
	}
	return response, nil
}

func (t *takedowns) highestClaim() uint64 {
	t.claiming.Lock()
	defer t.claiming.Unlock()
	return t.highest
}

// lock takes fetching, unless the context ends first.
func (t *takedowns) lock(ctx context.Context) error {
	select {
	case t.fetching <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (t *takedowns) unlock() { <-t.fetching }

// SavedTakedowns returns the newest note of orders that this client has seen, or nil.
func (r *Reader) SavedTakedowns() []byte { return r.takedowns.known.Load().Note }

// Takedowns returns the orders, first fetching any that a server has spoken of.
// It needs no session, so it works while the servers are behind the floor.
func (r *Reader) Takedowns(ctx context.Context) trust.Takedowns { return r.orders(ctx, r.known) }

// AskForTakedowns is [Reader.Takedowns] for whoever keeps files in service. Any one server may
// be cut off from the orders, so it first hears from several mirrors and the origin.
func (r *Reader) AskForTakedowns(ctx context.Context) trust.Takedowns {
	set := r.known()
	var others sync.WaitGroup
	others.Go(func() { r.hearOthers(ctx, set) })
	r.hear(ctx, set)
	others.Wait()
	return r.Takedowns(ctx)
}

// hearOthers adopts the orders of a few mirrors after the first, and of an origin node.
func (r *Reader) hearOthers(ctx context.Context, set serverset.Set) {
	brief, cancel := context.WithTimeout(ctx, secondOpinionWait)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, c := range set.Mirrors {
		if i > 0 && (i < mirrorsHeard || set.IsOrigin(c)) {
			asking.Go(func() { _, _ = r.takeOrders(brief, c) })
		}
	}
	if len(set.Mirrors) > 0 {
		asking.Go(func() { _, _, _ = hedge.First(brief, hedge.Waves(set.Origins, 1), r.takeOrders) })
	}
}

// takeOrders adopts a server's orders, if it says that it has newer ones.
func (r *Reader) takeOrders(ctx context.Context, c *wire.Client) (offer, error) {
	head, err := r.askHead(ctx, c, false)
	if r.takedowns.heard.Load() > r.KnownTakedowns().Serial {
		if orders, err := r.askTakedowns(ctx, c); err == nil {
			_ = r.adoptTakedowns(orders) // they are in force even if they can't be saved
		}
	}
	return head, err
}

// hear gets a reply from some server. The transport notes what any reply says.
func (r *Reader) hear(ctx context.Context, set serverset.Set) {
	ask := func(ctx context.Context, c *wire.Client) (offer, error) { return r.askHead(ctx, c, false) }
	_, _, _ = hedge.First(ctx, set.Waves(), ask)
}

// takedowns returns the orders that are known. It also fails if the read ends before newer ones have come.
func (s *Session) takedowns(ctx context.Context) (trust.Takedowns, error) {
	r := s.reader
	if known := r.KnownTakedowns(); r.takedowns.heard.Load() <= known.Serial {
		return known, nil
	}
	waiting, done := r.wait(ctx)
	defer done()
	orders := r.orders(waiting, func() serverset.Set { return s.servers })
	if silence.Of(waiting).HasRunOut() {
		return orders, fail.As(fail.ErrUnavailable, "fetch new takedowns: %w", silence.ErrTimedOut)
	}
	return orders, ctx.Err()
}

// explain returns the error that blame finds in the orders, for a read that no server could satisfy, or else cause.
// The read has failed anyway, so if any server has claimed new orders it waits for those of all.
func (s *Session) explain(ctx context.Context, cause error, blame func(trust.Takedowns) error) error {
	r := s.reader
	known := r.KnownTakedowns()
	if blame(known) == nil && r.takedowns.highestClaim() > known.Serial {
		ask := func(ctx context.Context, c *wire.Client) (trust.Takedowns, error) {
			orders, err := r.askTakedowns(ctx, c)
			if err == nil {
				_ = r.adoptTakedowns(orders) // they are in force even if they can't be saved
			}
			return r.KnownTakedowns(), err
		}
		hedge.Ask(r.timed(ctx), s.servers.WavesFrom(2), ask, func(orders trust.Takedowns) bool { return blame(orders) != nil }, 0)
	}
	return cmp.Or(blame(r.KnownTakedowns()), cause)
}

func (r *Reader) orders(ctx context.Context, servers func() serverset.Set) trust.Takedowns {
	t := r.takedowns
	if t.heard.Load() <= t.known.Load().Serial {
		return t.known.Load().Takedowns
	}
	if t.lock(ctx) != nil {
		return t.known.Load().Takedowns
	}
	defer t.unlock()
	claimed := t.heard.Load()
	if claimed > t.known.Load().Serial && time.Since(t.failedAt) > askAgainAfter {
		if err := r.fetchTakedowns(ctx, servers(), hedge.Delay); err != nil && ctx.Err() == nil && !silence.Of(ctx).HasRunOut() {
			t.failedAt = time.Now()
			t.heard.CompareAndSwap(claimed, 0)
		}
	}
	return t.known.Load().Takedowns
}

// fetchTakedowns adopts the first newer orders that a server gives.
//
// Once a server has said that it has none, the others get only a grace more. So a
// false claim holds reads up little, and the client gives nothing that server wouldn't.
func (r *Reader) fetchTakedowns(ctx context.Context, set serverset.Set, grace time.Duration) error {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	var denied atomic.Bool
	orders, _, err := hedge.First(asking, set.WavesFrom(2), func(ctx context.Context, c *wire.Client) (trust.SignedTakedowns, error) {
		orders, err := r.askTakedowns(ctx, c)
		if errors.Is(err, fail.ErrNotFound) || (err == nil && orders.Serial <= r.takedowns.known.Load().Serial) {
			if !denied.Swap(true) {
				time.AfterFunc(grace, cancel)
			}
			err = errNoNewerOrders
		}
		return orders, err
	})
	if err != nil && denied.Load() {
		return errNoNewerOrders
	}
	if err != nil {
		return err
	}
	return r.adoptTakedowns(orders)
}

// askTakedowns returns one server's orders, verified.
func (r *Reader) askTakedowns(ctx context.Context, c *wire.Client) (trust.SignedTakedowns, error) {
	note, err := c.Takedowns(ctx)
	if err != nil {
		return trust.SignedTakedowns{}, err
	}
	return verify(ctx, r, c, note, (*trust.Chain).OpenTakedowns)
}

// adoptTakedowns puts orders in force if they are newer, and empties the disk cache: it
// can't tell whose chunks it holds.
func (r *Reader) adoptTakedowns(orders trust.SignedTakedowns) error {
	r.takedowns.adopting.Lock()
	defer r.takedowns.adopting.Unlock()
	if orders.Serial <= r.takedowns.known.Load().Serial {
		return nil
	}
	r.takedowns.known.Store(&orders)
	if err := r.cache.Empty(); err != nil {
		return err
	}
	return durable.WriteFile(r.state.path(takedownsFile), orders.Note, 0o644)
}

// Listen asks a server whether there are new orders or keys, unless it has just done so.
// It is for a reader that may have all that it needs cached, and so would hear of none.
func (s *Session) Listen(ctx context.Context) {
	t := s.reader.takedowns
	t.listening.Lock()
	defer t.listening.Unlock()
	if time.Since(t.listened) < listenEvery {
		return
	}
	// The search outlasts the wait, so that silent servers don't hide those after them.
	waiting, answered := context.WithTimeout(ctx, s.patience)
	defer answered()
	s.reader.inBackground(func(ctx context.Context) {
		s.reader.hear(ctx, s.servers)
		answered()
		s.reader.hearOthers(ctx, s.servers)
	})
	<-waiting.Done()
	t.listened = time.Now()
}

// CheckOrders refuses a file against which an order is in force.
func (s *Session) CheckOrders(ctx context.Context, file manifest.Entry) error {
	orders, err := s.takedowns(ctx)
	if err != nil {
		return cmp.Or(orders.Check(file.Sum), err)
	}
	order, found := orders.Latest(file.Sum)
	if !found || order.Lifted {
		return nil
	}
	// This reader may have missed a lift. Only an entry that is newer than the order makes that likely.
	likely := file.Stamp > order.Stamp
	if !likely {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.patience)
		defer cancel()
	}
	if err := s.askForLift(ctx, file, likely); likely && err != nil && !errors.Is(err, errNoNewerOrders) {
		return fail.As(fail.ErrUnavailable, "no server can say whether takedown %d has been lifted: %v", order.ID, err)
	}
	return s.reader.KnownTakedowns().Check(file.Sum)
}

// askForLift fetches the orders, unless another read has meanwhile found that a file's was lifted.
func (s *Session) askForLift(ctx context.Context, file manifest.Entry, likely bool) error {
	r := s.reader
	ctx, done := r.wait(ctx)
	defer done()
	if err := r.takedowns.lock(ctx); err != nil {
		return err
	}
	defer r.takedowns.unlock()
	if r.KnownTakedowns().Check(file.Sum) == nil {
		return nil
	}
	if !likely && time.Since(r.takedowns.silentAt) < askAgainAfter {
		return r.fetchTakedowns(ctx, s.servers, 0)
	}
	began := time.Now()
	err := r.fetchTakedowns(ctx, s.servers, hedge.Delay)
	if errors.Is(err, errNoNewerOrders) && (ctx.Err() != nil || time.Since(began) >= hedge.Delay) {
		r.takedowns.silentAt = time.Now()
	}
	return err
}

// noServerGave reports whether a read failed for want of a sound copy, as after an erasure.
// If no server answered at all, the bytes may have been published again.
func noServerGave(err error) bool {
	if incomplete, ok := errors.AsType[*fetch.IncompleteError](err); ok {
		return incomplete.Refusals > 0
	}
	if errors.Is(err, silence.ErrTimedOut) {
		return false
	}
	return errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrCorrupt)
}

// blameOrder returns the error of the order that a read has failed for, or nil.
func blameOrder(orders trust.Takedowns, file object.ID, stamp int64, cause error) error {
	if IsInconclusive(cause) {
		return orders.Check(file)
	}
	return orders.Explain(file, stamp, nil)
}

// unlessTakenDown runs a read of some files. If an order is in force against one,
// or is why the read failed, it returns that order.
func (s *Session) unlessTakenDown(ctx context.Context, files []manifest.Item, read func() error) error {
	for _, file := range files {
		if err := s.CheckOrders(ctx, file.Entry); err != nil {
			return fmt.Errorf("%q: %w", file.Path, err)
		}
	}
	cause := read()
	if !noServerGave(cause) {
		return cause
	}
	return s.explain(ctx, cause, func(orders trust.Takedowns) error {
		for _, file := range files {
			if err := blameOrder(orders, file.Sum, file.Stamp, cause); err != nil {
				return fmt.Errorf("%q: %w", file.Path, err)
			}
		}
		return nil
	})
}
