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
	"github.com/harborline/slipway/internal/origin/fleet"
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

const tick = demand.Tick

// A world is some servers of one repository, on a simulated clock and network.
type world struct {
	*testing.T

	offline, online trust.Signer
	chain           *trust.Chain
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
		test(&world{t, offline, online, testrepo.Must(repo.Chain())})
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
	// old has it answer as 0.7.0 does. mostLanes, unless zero, is a proxy's cap.
	old              atomic.Bool
	lanes, mostLanes atomic.Int32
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
		if r.URL.Path == wire.PathShreds {
			defer s.lanes.Add(-1)
			if lanes, most := s.lanes.Add(1), s.mostLanes.Load(); most > 0 && lanes > most {
				out.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			if s.old.Load() {
				http.NotFound(out, r)
				return
			}
		}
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

	var feeders []demand.Feeder
	for i, slots := range demand.Divide(shred.AllSlots, slices.Repeat([]int{1}, len(from))) {
		feeders = append(feeders, demand.Feeder{URL: from[i].client.String(), Slots: slots, Lanes: 2})
	}
	if len(feeders) > 0 {
		w.run(s, func(map[string]bool) []demand.Feeder { return feeders })
	}
	time.Sleep(time.Second) // for its lanes to open
	return s
}

func (w *world) run(s *server, plan Planner) {
	dial := func(feeder demand.Feeder) *wire.Client { return wire.NewClient(feeder.URL, http.DefaultClient) }
	var running sync.WaitGroup
	running.Go(func() { s.Run(w.Context(), dial, plan) })
	w.Cleanup(running.Wait)
}

// follow gives a server on a link of 100 Mbit/s its plan, and returns it once it has settled.
func (w *world) follow(s *server, plan fleet.Plan, nodes ...*server) *server {
	s.pool.SawRate(12.5e6)
	position := demand.Position{Plan: plan, Rate: s.pool.Rate()}
	for _, node := range nodes {
		position.Nodes = append(position.Nodes, node.client.String())
	}
	w.run(s, func(absent map[string]bool) []demand.Feeder {
		position.Absent = absent
		return position.Feeders()
	})
	time.Sleep(longestRetry)
	return s
}

// planned describes some relays of one level.
func planned(level uint8, servers ...*server) (relays []fleet.Relay) {
	for i, s := range servers {
		relays = append(relays, fleet.Relay{URL: s.client.String(), Place: fleet.Place{Level: level, Weight: 1, Seed: uint64(i + 1)}})
	}
	return relays
}

// wantPushed fails the test unless a version's objects all come in good time.
func (w *world) wantPushed(s *server, version uint64, ids []object.ID, within time.Duration) {
	w.Helper()
	if held, took := w.unpack(s, version, ids); held < len(ids) || took > within {
		w.Errorf("version %d: %d of %d objects came in %v", version, held, len(ids), took)
	}
}

// code makes a bundle of 2 MB.
func code(version uint64, seed byte, signer trust.Signer) (ids []object.ID, _ trust.Bundle, shreds *shred.Set) {
	var content []byte
	random := rand.NewChaCha8([32]byte{seed})
	for range 20 {
		plain := make([]byte, 100_000)
		_, _ = random.Read(plain)
		o := object.New(plain)
		ids, content = append(ids, o.ID), o.Append(content)
	}
	b := trust.Bundle{Repository: "test", Version: version, Size: uint64(len(content)), Key: signer.BundleKey(version, content)}
	b.Cipher().XORKeyStream(content, content)
	shreds = testrepo.Must(shred.Encode(content))
	b.Shreds = shreds.Root()
	return ids, b, shreds
}

// push gives some servers a version's whole bundle, and returns its objects.
func (w *world) push(version uint64, signer trust.Signer, to ...*server) []object.ID {
	ids, b, shreds := code(version, byte(version), signer)
	for _, s := range to {
		s.hub.Open(testrepo.Must(signer.SignBundle(b)), shreds)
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
