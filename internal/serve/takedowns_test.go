package serve

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// takeDown has the site comply with one order.
func (s *site) takeDown(order trust.Order) {
	s.order(order)
	check(s.board.Erase(s.t.Context(), func() error { return nil }))
}

// order puts an order into force, and erases nothing.
func (s *site) order(order trust.Order) {
	order.ID = 1
	order.Reason = "bad"
	order.Stamp = s.head.Stamp
	signed := must(s.signer.SignTakedowns(trust.Takedowns{Repository: "harborline", Serial: trust.TakedownSerial(1, 1), Orders: []trust.Order{order}}))
	check(s.board.AdoptTakedowns(signed))
}

// givenBy returns the routes of the batch protocol that give an object.
func (s *site) givenBy(id object.ID, path string) (routes []string) {
	note := func(route string) func(object.Record) error {
		return func(r object.Record) error {
			if r.ID == id && r.Codec != object.Missing {
				routes = append(routes, route)
			}
			return nil
		}
	}
	ctx := s.t.Context()
	check(errors.Join(
		s.client.Objects(ctx, []object.ID{id}, 0, note("objects")),
		s.client.Lookup(ctx, wire.Lookup{Version: s.head.Version, Depth: wire.Content, Paths: []string{path}}, note("lookup"))))
	if part := s.do(wire.PathParts + id.String() + "?from=0&to=1&of=1"); part.body[len(id)] != byte(object.Missing) {
		routes = append(routes, "parts")
	}
	return routes
}

func TestBytesThatArriveAgainstAnOrderAreGivenByNoRoute(t *testing.T) {
	s := newSite(t)
	s.publish(files{"bad": "backdoor"})
	bad := object.New([]byte("backdoor"))
	if routes := s.givenBy(bad.ID, "bad"); len(routes) != 3 {
		t.Fatalf("before the order only %q gave it", routes)
	}
	s.takeDown(trust.Order{File: bad.ID, Objects: []object.ID{bad.ID}, Versions: []uint64{1}})
	check(s.put(bad)) // as in an upload
	s.want(s.do("/objects/"+bad.ID.String()), 451)
	if routes := s.givenBy(bad.ID, "bad"); len(routes) > 0 {
		t.Errorf("%q gave it", routes)
	}
}

func TestAFileThatIsAnothersChunkIsGivenOnlyAsThat(t *testing.T) {
	s := newSite(t)
	large := noise(2 << 20)
	s.publish(files{"large": large})
	chunk := s.chunks("large")[0]
	s.publish(files{"bad": large[:chunk.Size]})
	s.takeDown(trust.Order{File: chunk.ID, Versions: []uint64{2}})
	s.want(s.do("/v/2/bad"), 451)
	s.want(s.do("/objects/"+chunk.ID.String()), 451)
	s.wantBody(s.do("/v/2/large"), 200, large)
	if routes := s.givenBy(chunk.ID, "large"); !strings.Contains(strings.Join(routes, " "), "objects") {
		t.Errorf("a reader of the large file gets its chunk only from %q", routes)
	}
}

func TestAnErasedFileGives451ThroughANewerSymlink(t *testing.T) {
	s := newSite(t)
	s.publish(files{"1.0/pkg": "bad"})
	bad := object.Sum([]byte("bad"))
	s.takeDown(trust.Order{File: bad, Objects: []object.ID{bad}, Versions: []uint64{1}, Lifted: true})
	s.publish(files{"stable": "-> 1.0"})
	s.want(s.do("/v/2/1.0/pkg"), 451)
	s.want(s.do("/v/2/stable/pkg"), 451)
}

// slowDisk calls saving before each document is saved.
type slowDisk struct {
	*store.Store
	saving func()
}

func (d *slowDisk) SetMeta(key string, value []byte) error {
	d.saving()
	return d.Store.SetMeta(key, value)
}

// A cache keeps any chunk that comes with the order's serial.
func TestNoChunkIsGivenWhileAnOrderIsBeingSaved(t *testing.T) {
	disk := &slowDisk{saving: func() {}}
	s := newSite(t, func(c *Config) {
		disk.Store = c.Store.(*store.Store)
		c.Board = must(bulletin.Open(disk, c.Board.Chain()))
	})
	s.board = s.server.Board
	s.publish(files{"bad": noise(2 << 20)})
	file := must(s.server.reader.find(t.Context(), s.head, "bad"))
	chunk := "/objects/" + s.chunks("bad")[1].ID.String()
	s.want(s.do(chunk), 200)
	saves := 0
	disk.saving = func() {
		saves++
		s.want(s.do("/v/1/bad"), 451)
		s.want(s.do(chunk), 404)
	}
	s.order(trust.Order{File: file.Sum, Objects: []object.ID{file.Tree}, Versions: []uint64{1}})
	if saves == 0 {
		t.Error("the order wasn't saved")
	}
}

// stoppedDisk saves the note of an order, and stops before the store hears of it.
type stoppedDisk struct{ *store.Store }

func (stoppedDisk) Withhold(trust.Takedowns)     {}
func (stoppedDisk) Withdraw([]trust.Order) error { return nil }

func TestNoChunkIsGivenAfterAStopBetweenSavingAnOrderAndObeyingIt(t *testing.T) {
	s := newSite(t, func(c *Config) {
		c.Board = must(bulletin.Open(stoppedDisk{c.Store.(*store.Store)}, c.Board.Chain()))
	})
	s.board = s.server.Board
	s.publish(files{"bad": noise(2 << 20)})
	file := must(s.server.reader.find(t.Context(), s.head, "bad"))
	chunk := "/objects/" + s.chunks("bad")[1].ID.String()
	s.order(trust.Order{File: file.Sum, Objects: []object.ID{file.Tree}, Versions: []uint64{1}})
	must(bulletin.Open(s.store, s.board.Chain())) // as at the next start
	s.want(s.do(chunk), 404)
}
