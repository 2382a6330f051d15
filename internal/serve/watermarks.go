package serve

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	maxWatermarks = 16384 // about 2 MB
	passOnTimeout = 3 * time.Second
	// A server waits carryTimeout for its sources, and carryPerHop more for each hop that those may add.
	carryTimeout = time.Second
	carryPerHop  = 500 * time.Millisecond
)

type watermarkHandler struct {
	node Node
	*WatermarkTable
	carried *WatermarkTable // or nil
	trips   recentTrips
}

func (h *watermarkHandler) report(w *reply, r *http.Request, _ string) error {
	ids, reported, err := wire.ParseWatermark(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	if to := r.URL.Query().Get("to"); to != "" {
		return h.passOn(w, r, to, ids, reported)
	}
	var highest wire.Watermark
	for _, id := range ids {
		highest = highest.Later(h.raise(id, reported))
		if h.carried != nil && r.URL.Query().Has("trip") {
			highest = highest.Later(h.carried.raise(id, reported))
		}
	}
	return w.sendJSON(r, h.carry(r, ids, reported).Merge(wire.WatermarkReply{Watermark: highest}))
}

// A Carrier is a [Node] that takes watermarks on towards the origin's nodes, which are the only witnesses that
// a mirror keeps whatever its sources are.
type Carrier interface {
	// CarryTo returns the next servers on that way, and whether they are the last.
	CarryTo() (next []*wire.Client, last bool)
}

// carry passes a report on if it asks for that, and returns what is known further on.
func (h *watermarkHandler) carry(r *http.Request, ids []string, reported wire.Watermark) (beyond wire.WatermarkReply) {
	trip := wire.ParseTrip(r.URL.Query())
	node, ok := h.node.(Carrier)
	if !ok || trip.Hops <= 0 || !h.trips.isNew(trip) {
		return beyond
	}
	next, last := node.CarryTo()
	if trip.Hops--; last {
		trip.Hops = 0
	}
	ctx, cancel := context.WithTimeout(r.Context(), carryTimeout+time.Duration(trip.Hops)*carryPerHop)
	defer cancel()
	var here wire.WatermarkReply
	var confirming sync.WaitGroup
	if last && reported.Version == 0 {
		confirming.Go(func() { here.Head, _ = h.node.Latest(ctx, true) }) // 0 in an outage
	}
	beyond = wire.CarryWatermark(ctx, next, trip, ids, reported)
	confirming.Wait()
	return beyond.Merge(here)
}

// recentTrips has the last trip that was passed on, of those that share a slot.
type recentTrips struct {
	mu    sync.Mutex
	slots [1024]wire.Trip
}

// isNew notes a trip, and reports whether it can now get further than before.
func (t *recentTrips) isNew(trip wire.Trip) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := &t.slots[trip.ID%uint64(len(t.slots))]
	if last.ID == trip.ID && last.Hops >= trip.Hops {
		return false
	}
	*last = trip
	return true
}

// A Messenger is a [Node] that passes on watermarks for mirrors that can't reach a witness themselves.
type Messenger interface {
	// Witness returns the origin node or listed relay at that URL, or nil if there is none.
	Witness(url string) *wire.Client
}

func (h *watermarkHandler) passOn(w *reply, r *http.Request, to string, ids []string, reported wire.Watermark) error {
	var witness *wire.Client
	if node, ok := h.node.(Messenger); ok {
		witness = node.Witness(to)
	}
	if witness == nil {
		return badRequest(errors.New("only a mirror passes on a watermark, and only to an origin node or a listed relay"))
	}
	ctx, cancel := context.WithTimeout(r.Context(), passOnTimeout)
	defer cancel()
	highest, err := witness.ReportWatermark(ctx, ids, reported)
	if err != nil {
		return unavailable{errors.New("the witness didn't answer")}
	}
	return w.sendJSON(r, highest)
}

// A WatermarkTable has the watermark of each mirror that reports one. One that vouches is kept only in memory, since a disk
// can go back. A mirror that nobody remembers merely waits longer after a reboot.
type WatermarkTable struct {
	mu   sync.Mutex
	byID map[string]wire.Watermark
}

// NewWatermarkTable returns one with what [WatermarkTable.Encode] gave, if anything.
func NewWatermarkTable(encoded []byte) *WatermarkTable {
	t := &WatermarkTable{byID: map[string]wire.Watermark{}}
	t.Merge(encoded)
	return t
}

// Merge adds what another table's [WatermarkTable.Encode] gave.
func (t *WatermarkTable) Merge(encoded []byte) {
	var others map[string]wire.Watermark
	_ = json.Unmarshal(encoded, &others) // or that has heard nothing
	for id, heard := range others {
		t.raise(id, heard)
	}
}

// Encode gives the same bytes until the table changes.
func (t *WatermarkTable) Encode() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	encoded, _ := json.Marshal(t.byID) // it has only strings and numbers
	return encoded
}

// raise takes a report, and returns the highest under that name.
func (t *WatermarkTable) raise(id string, reported wire.Watermark) wire.Watermark {
	t.mu.Lock()
	defer t.mu.Unlock()
	highest, known := t.byID[id]
	if highest.Later(reported) == highest {
		return highest
	}
	if !known && len(t.byID) >= maxWatermarks {
		for other := range t.byID { // any one: the oldest are of mirrors that are off, and need theirs most
			delete(t.byID, other)
			break
		}
	}
	t.byID[strings.Clone(id)] = reported // or it would keep the whole query alive
	return reported
}
