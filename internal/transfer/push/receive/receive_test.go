package receive

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/fetch"
	"github.com/harborline/slipway/internal/transfer/push/demand"
	"github.com/harborline/slipway/internal/transfer/push/feed"
)

// A world is some servers of one repository, on a simulated clock and network.
type world struct {
	*testing.T

	online trust.Signer
	chain  *trust.Chain
}

func newSigner() trust.Signer {
	secret, _, _ := trust.GenerateKey("test")
	return testrepo.Must(trust.NewSigner(secret))
}

func simulate(t *testing.T, test func(*world)) {
	t.Parallel()
	testnet.Bubble(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for the bundles to be dropped
		offline, online := newSigner(), newSigner()
		keys := testrepo.Must(offline.SignKeyList(trust.FirstKeyList("test", online.Public())))
		repo := config.Repo{Name: "test", RootKey: offline.Public(), KeyList: string(keys)}
		test(&world{t, online, testrepo.Must(repo.Chain())})
	})
}

type server struct {
	serve.Node
	*Receiver
	client *wire.Client
	// tamper, if set, sees the frames of each write to a lane first.
	tamper atomic.Pointer[func(ctx context.Context, frames []byte)]
	// repeats is how many more times each write is sent.
	repeats atomic.Int32
}

type tamperingWriter struct {
	http.ResponseWriter
	repeats *atomic.Int32
	tamper  func([]byte)
}

func (w tamperingWriter) Write(p []byte) (int, error) {
	w.tamper(p)
	for range w.repeats.Load() {
		_, _ = w.ResponseWriter.Write(p) // the last write meets any error
	}
	return w.ResponseWriter.Write(p)
}

func (w tamperingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// start returns a server that divides the shreds among some others.
func (w *world) start(from ...*server) *server {
	objects := testrepo.Must(store.Open(w.TempDir(), store.Options{}))
	w.Cleanup(func() { objects.Close() })
	board := testrepo.Must(bulletin.Open(objects, w.chain))
	hub := feed.NewHub(board)
	hub.SetFed(true)
	s := &server{Receiver: New(objects, board, hub, fetch.NewPool(fetch.PoolOptions{}), slog.New(slog.DiscardHandler))}
	api := serve.New(serve.Config{Store: objects, Board: board, Node: s, Hub: hub})
	front := &http.Server{Handler: http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		api.ServeHTTP(tamperingWriter{out, &s.repeats, func(frames []byte) {
			if tamper := s.tamper.Load(); tamper != nil && len(frames) > 1000 {
				(*tamper)(r.Context(), frames)
			}
		}}, r)
	})}
	listener := testcluster.Network.Listen()
	go func() { _ = front.Serve(listener) }()
	w.Cleanup(func() { front.Close() })
	s.client = wire.NewClient("http://"+listener.Addr().String(), http.DefaultClient)

	var feeders []Feeder
	for i, slots := range demand.Divide(shred.AllSlots, slices.Repeat([]int{1}, len(from))) {
		feeders = append(feeders, Feeder{Feeder: demand.Feeder{Slots: slots, Lanes: 2}, Client: from[i].client})
	}
	if len(feeders) > 0 {
		var running sync.WaitGroup
		running.Go(func() { s.Run(w.Context(), func() []Feeder { return feeders }) })
		w.Cleanup(running.Wait)
	}
	time.Sleep(time.Second) // for its lanes to open
	return s
}

// push gives some servers a version's whole bundle, and returns its objects.
func (w *world) push(version uint64, signer trust.Signer, to ...*server) (ids []object.ID) {
	var content []byte
	random := rand.NewChaCha8([32]byte{byte(version)})
	for range 20 {
		plain := make([]byte, 100_000)
		_, _ = random.Read(plain)
		o := object.New(plain)
		ids, content = append(ids, o.ID), o.Append(content)
	}
	shreds := testrepo.Must(shred.Encode(content))
	note := testrepo.Must(signer.SignBundle(trust.Bundle{Repository: "test", Version: version, Size: uint64(len(content)), Shreds: shreds.Root()}))
	for _, s := range to {
		s.hub.Open(note, shreds)
	}
	return ids
}

// unpack returns how many of a version's objects the push leaves in the store, and how long it takes.
func (w *world) unpack(s *server, version uint64, ids []object.ID) (held int, took time.Duration) {
	began := time.Now()
	s.Unpack(w.Context(), version-1, version, new(atomic.Uint64))
	for _, id := range ids {
		if s.store.Holds(id) {
			held++
		}
	}
	return held, time.Since(began)
}

func freeze(ctx context.Context, _ []byte) { <-ctx.Done() }

var faults = map[string]func(context.Context, []byte){
	"works":    func(context.Context, []byte) {},
	"freezes":  freeze,
	"trickles": func(context.Context, []byte) { time.Sleep(time.Second) },
	"lies":     func(_ context.Context, frames []byte) { frames[len(frames)-1] ^= 1 },
}

func TestOneGoodFeederIsEnough(t *testing.T) {
	for name, fault := range faults {
		t.Run("the other "+name, func(t *testing.T) {
			simulate(t, func(w *world) {
				good, bad := w.start(), w.start()
				relay := w.start(good, bad)
				leaf := w.start(relay)
				bad.tamper.Store(&fault)
				for version := uint64(2); version < 5; version++ {
					ids := w.push(version, w.online, good, bad)
					for _, s := range []*server{relay, leaf} {
						if held, took := w.unpack(s, version, ids); held < len(ids) || took > 4*tick {
							w.Errorf("version %d: %d of %d objects came in %v", version, held, len(ids), took)
						}
					}
				}
			})
		})
	}
}

func TestARelayPassesOnNothingThatItCannotVerify(t *testing.T) {
	simulate(t, func(w *world) {
		liar, forger := w.start(), w.start()
		relay := w.start(liar, forger)
		w.start(relay)
		liar.tamper.Store(new(func(_ context.Context, frames []byte) {
			for i := 1000; i < len(frames); i += 1000 {
				frames[i] ^= 1
			}
		}))
		relay.tamper.Store(new(func(context.Context, []byte) { w.Error("the relay sent a shred") }))
		for _, ids := range [][]object.ID{w.push(2, newSigner(), forger), w.push(2, w.online, liar)} {
			if held, _ := w.unpack(relay, 2, ids); held > 0 {
				w.Errorf("it stored %d objects", held)
			}
		}
	})
}

func TestAPushThatStallsIsSoonLeftToTheSync(t *testing.T) {
	simulate(t, func(w *world) {
		feeder := w.start()
		mirror := w.start(feeder)
		var writes atomic.Int32
		feeder.tamper.Store(new(func(ctx context.Context, frames []byte) {
			if writes.Add(1) > 10 {
				freeze(ctx, frames)
			}
		}))
		ids := w.push(2, w.online, feeder)
		if held, took := w.unpack(mirror, 2, ids); held == 0 || held == len(ids) || took > time.Second {
			w.Errorf("%d of %d objects came in %v", held, len(ids), took)
		}
	})
}

func TestAFeederWithNoBundlesIsWaitedForOnlyOnce(t *testing.T) {
	simulate(t, func(w *world) {
		mirror := w.start(w.start())
		for version, want := range []time.Duration{headStart, 0} {
			if _, took := w.unpack(mirror, uint64(version+2), nil); took != want {
				w.Errorf("it waited %v, not %v", took, want)
			}
		}
	})
}

func TestAFeederCannotFillTheLink(t *testing.T) {
	simulate(t, func(w *world) {
		flooder := w.start()
		mirror := w.start(flooder)
		flooder.repeats.Store(1000)
		w.push(2, w.online, flooder)
		time.Sleep(time.Minute)
		if got := mirror.pool.Received(); got < 2e6 || got > 10e6 {
			w.Errorf("of a bundle of 2 MB, it took %d bytes", got)
		}
	})
}

func TestAMirrorWhosePushesKeepStallingClosesItsLanesForAWhile(t *testing.T) {
	simulate(t, func(w *world) {
		feeder := w.start()
		relay := w.start(feeder)
		w.start(relay)
		feeder.tamper.Store(new(func(context.Context, []byte) { time.Sleep(100 * time.Millisecond) }))
		for version, want := range []bool{true, false} {
			w.push(uint64(version+2), w.online, feeder)
			time.Sleep(2 * time.Second)
			if up, down := feeder.hub.HasSubscribers(), relay.hub.HasSubscribers(); up != want || down != want {
				w.Errorf("after %d stalls it has lanes: %v, and gives them: %v", version+1, up, down)
			}
		}
		time.Sleep(firstRest + longestRetry)
		if !feeder.hub.HasSubscribers() || !relay.hub.HasSubscribers() {
			w.Error("its lanes stayed closed")
		}
	})
}
