package serve

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// pushSettles is when a stream's parts have arrived, and it is known whether a packet was lost.
const pushSettles = 700 * time.Millisecond

// maxDeals is more than the holders that fetch from the origin.
const maxDeals = 128

// The pushHandler sends each holder its share of a new version, unasked.
type pushHandler struct {
	isOrigin bool
	board    *bulletin.Board
	isNewIn  func([]object.ID, object.ID) bool
	gate     *objectGate
	reader   *storeReader
	limits   *limits
	stopping context.Context
	cursor   store.Cursor // which all streams share
	deals    deals
}

// push answers GET /push with a stream of parts. Those of a version are sent once it is
// committed, when anyone could ask for them, and never before.
func (p *pushHandler) push(w *reply, r *http.Request, _ string) error {
	if !p.isOrigin {
		return refusal{http.StatusNotFound, "only the origin pushes"}
	}
	asked, err := wire.ParsePush(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	plan, err := planOf(asked)
	if err != nil {
		return badRequest(err)
	}
	ctx, cancel := untilStopping(p.stopping, r)
	defer cancel()
	w.speakProtocol()
	w.last = true
	if r.Method == http.MethodHead {
		return nil
	}
	key := dealKey{to: p.board.State().Whole, place: plan.Self, cell: strings.Join(asked.Cell, "-"), streams: asked.Streams}
	pushed := false
	for due := time.Now(); ctx.Err() == nil; {
		waiting, stop := context.WithDeadline(ctx, due)
		state, quiet := p.board.Wait(waiting, func(state *bulletin.State) bool { return state.Whole > key.to })
		stop()
		hand := []fleet.Dealt{{}}
		if quiet != nil && pushed && w.conn != nil && w.conn.LostPacket() {
			return nil // a new connection will carry several times as much of the next version
		}
		if quiet == nil {
			key.from, key.to = key.to, state.Whole
			hand = p.deal(plan, key)[asked.Stream]
		}
		if err := p.pushHand(ctx, w, hand); err != nil {
			return err
		}
		if quiet != nil {
			due = time.Now().Add(wire.PushEvery)
		} else if len(hand) > 0 {
			pushed = true
			due = time.Now().Add(pushSettles)
		}
	}
	return nil
}

func planOf(asked wire.Push) (plan fleet.Plan, err error) {
	for _, text := range asked.Cell {
		place, err := fleet.ParsePlace(text)
		if err != nil {
			return plan, err
		}
		plan.Holders = append(plan.Holders, fleet.Relay{Place: place})
	}
	plan.Self, err = fleet.ParsePlace(asked.Place)
	return plan, err
}

// pushable returns the first of the objects that are new in a version.
func (p *pushHandler) pushable(from, to uint64) (items []schedule.Item) {
	if p.gate.silenced() != nil || p.gate.closed() != nil {
		return nil
	}
	var bytes uint64
	trees := p.board.TreesAfter(from)
	for _, blob := range p.board.NewBlobs(from, to) {
		if p.isNewIn != nil && !p.isNewIn(trees, blob.ID) { // holders have it from a stage, or at another path
			continue
		}
		if bytes += blob.Size; bytes > schedule.MaxPush || len(items) == wire.MaxPushedObjects {
			break
		}
		items = append(items, schedule.Item{ID: blob.ID, Size: int(blob.Size)})
	}
	return items
}

// pushHand sends each part in its time. Those of one time go together.
func (p *pushHandler) pushHand(ctx context.Context, w *reply, hand []fleet.Dealt) error {
	for began := time.Now(); len(hand) > 0; {
		after := hand[0].After
		if !delay.For(ctx, after-time.Since(began)) {
			return nil
		}
		err := p.limits.buffered(w, func(out *bufio.Writer) (err error) {
			for ; err == nil && len(hand) > 0 && hand[0].After == after; hand = hand[1:] {
				err = p.pushPart(ctx, w, out, hand[0])
			}
			return err
		})
		if err := errors.Join(err, w.flush()); err != nil {
			return err
		}
	}
	return nil
}

// pushPart sends a part. In place of one that can't be given, it shows that the stream is alive.
func (p *pushHandler) pushPart(ctx context.Context, w *reply, out *bufio.Writer, part fleet.Dealt) error {
	if part.Span.Of > 0 {
		prefix := func(int) { _, _ = out.Write(wire.PushPrefix(part.Span)) } // an error sticks
		sender := p.reader.bufferedSender(ctx, w, out)
		sender.cursor = p.cursor
		held, err := sender.sendRecord(part.ID, part.Span, prefix)
		if err != nil {
			return err
		}
		if held {
			return nil
		}
	}
	_, err := out.Write(wire.PushPrefix(object.Span{}))
	return err
}

// dealKey names one holder's share of the change between two versions.
type dealKey struct {
	from, to uint64
	place    fleet.Place
	cell     string
	streams  int
}

// deals has each worked out once, for all of a holder's streams. The zero value is ready to use.
type deals struct {
	// mu is held while one is worked out, so that strangers' streams can take one core at most.
	mu       sync.Mutex
	recent   *simplelru.LRU[dealKey, [][]fleet.Dealt]
	from, to uint64
	items    []schedule.Item // new between those versions
}

func (p *pushHandler) deal(plan fleet.Plan, key dealKey) [][]fleet.Dealt {
	d := &p.deals
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.recent == nil {
		d.recent, _ = simplelru.NewLRU[dealKey, [][]fleet.Dealt](maxDeals, nil) // fails only for a size below 1
	}
	if hands, found := d.recent.Get(key); found {
		return hands
	}
	if d.from != key.from || d.to != key.to {
		d.from, d.to, d.items = key.from, key.to, p.pushable(key.from, key.to)
	}
	hands := plan.Deal(d.items, key.streams)
	d.recent.Add(key, hands)
	return hands
}
