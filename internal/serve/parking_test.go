package serve

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// relayNode is a site with a place in a plan.
type relayNode struct {
	Node
	target uint64
}

func (relayNode) Place() fleet.Place { return fleet.Place{Level: 2, Weight: 1, Seed: 1} }
func (n relayNode) Target() uint64   { return n.target }

func newRelay(t *testing.T, target uint64) *site {
	return newSite(t, func(c *Config) { c.Node = relayNode{c.Node, target} })
}

// park asks for an object with the longest wait, and calls meanwhile once the reply has begun.
// It reports whether the object came, and fails the test if the wait ran out.
func (s *site) park(spread wire.Spread, o object.Object, meanwhile func()) (came bool) {
	began := time.Now()
	ctx := httptrace.WithClientTrace(wire.Spreading(s.t.Context(), spread), &httptrace.ClientTrace{GotFirstResponseByte: meanwhile})
	check(s.client.Objects(ctx, []object.ID{o.ID}, wire.MaxWait, func(r object.Record) error {
		came = r.Codec != object.Missing
		return nil
	}))
	if time.Since(began) >= wire.MaxWait {
		s.t.Error("the wait ran out")
	}
	return came
}

func TestARelayKeepsOnlyThoseBelowItWaiting(t *testing.T) {
	s := newRelay(t, 1)
	for place, waits := range map[string]bool{"": true, "0.0.0": true, "3.1.2": true, "2.1.1": false, "1.1.2": false} {
		o := object.New([]byte("for " + place))
		if came := s.park(wire.Spread{Version: 1, Place: place}, o, func() { check(s.put(o)) }); came != waits {
			t.Errorf("for a mirror at %q it waited: %v", place, came)
		}
	}
}

func TestARelayWaitsForManyObjectsWithNoGoroutineForEach(t *testing.T) {
	s := newRelay(t, 1)
	var objects []object.Object
	var ids []object.ID
	for i := range maxAwaitsEach + 200 { // more than it waits for at a time
		objects = append(objects, object.New(fmt.Append(nil, "awaited ", i)))
		ids = append(ids, objects[i].ID)
	}
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: func() {
		stacks := make([]byte, 16<<20)
		if waiting := bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("entryTable).Await(")); waiting > 100 {
			t.Errorf("%d goroutines wait for the store", waiting)
		}
		for i := range objects {
			check(s.put(objects[len(objects)-1-i]))
		}
	}})
	came := map[object.ID]bool{}
	check(s.client.Objects(ctx, ids, wire.MaxWait, func(r object.Record) error {
		if r.Codec != object.Missing {
			came[r.ID] = true
		}
		return nil
	}))
	if len(came) != len(ids) {
		t.Errorf("%d of %d came", len(came), len(ids))
	}
}

func TestARelayStopsWaitingOnceItIsPastTheVersion(t *testing.T) {
	never := object.New([]byte("only in a version that it skips"))
	s := newRelay(t, 0)
	if s.park(wire.Spread{Version: 1}, never, func() { s.publish(files{"a": "b"}) }) {
		t.Error("it came")
	}
	if newRelay(t, 2).park(wire.Spread{Version: 1}, never, func() {}) {
		t.Error("it came")
	}
}

// skippingRelay has a target that a test changes.
type skippingRelay struct {
	relayNode
	target *atomic.Uint64
}

func (n skippingRelay) Target() uint64 { return n.target.Load() }

func TestARelayThatSkipsTheVersionMeanwhileStopsWaiting(t *testing.T) {
	var target atomic.Uint64
	target.Store(1)
	s := newSite(t, func(c *Config) { c.Node = skippingRelay{relayNode{Node: c.Node}, &target} })
	if s.park(wire.Spread{Version: 2}, object.New([]byte("x")), func() { target.Store(3) }) {
		t.Error("it came")
	}
}

func TestABadPlaceOrVersionIsRefused(t *testing.T) {
	s := newRelay(t, 1)
	for _, query := range []string{"place=high", "place=1.0.1", "version=-1"} {
		if got := s.do("POST /objects?wait=1s&" + query); got.code != http.StatusBadRequest {
			t.Errorf("%s gave %d", query, got.code)
		}
	}
}

// movingRelay has a place that a test changes.
type movingRelay struct {
	relayNode
	place *atomic.Pointer[fleet.Place]
}

func (n movingRelay) Place() fleet.Place { return *n.place.Load() }

func TestARelayThatMovesDownStopsWaiting(t *testing.T) {
	var place atomic.Pointer[fleet.Place]
	place.Store(&fleet.Place{Level: 1, Weight: 1, Seed: 1})
	s := newSite(t, func(c *Config) { c.Node = movingRelay{relayNode{c.Node, 1}, &place} })
	if s.park(wire.Spread{Version: 1, Place: "3.1.2"}, object.New([]byte("x")), func() { place.Store(&fleet.Place{Level: 4, Weight: 1, Seed: 1}) }) {
		t.Error("it came")
	}
}
