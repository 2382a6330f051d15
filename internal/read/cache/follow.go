package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session"
)

const (
	// askEvery is how often several servers are asked for their version. In between, one is watched.
	askEvery = 5 * time.Second
	// leastPause spaces the rounds while a server fails, or tells of news that it doesn't have.
	leastPause = 200 * time.Millisecond
	// mirrorsGet is how long the mirrors have to fetch a version, before the cache takes it from the origin.
	mirrorsGet = 10 * time.Second
	// carryFor is the longest that a new version waits for [fetcher.carryOver].
	carryFor = 2 * time.Second
)

// follow keeps the version on offer and the signed documents current, until ctx ends.
// It calls informed after each round.
func (c *Cache) follow(ctx context.Context, informed func()) {
	var news wire.Announcement
	var heard heardOf
	for ctx.Err() == nil {
		_ = c.retakeFolder() // the next write reports it
		c.objects.lent.Store(c.checkpointsExcess())
		c.objects.yieldRoom()
		source, err := c.refresh(ctx, heard)
		informed()
		if c.reader.OriginIsEmpty(err) {
			c.followProblem.Store(nil)
		} else if ctx.Err() == nil {
			c.report(&c.followProblem, "No source is answering, so only what is cached can be read, and takedowns may be missed", err)
		}
		next := time.Now().Add(leastPause)
		if err == nil {
			news = c.watch(ctx, source, news)
			if root, err := c.reader.Chain().OpenRoot(news.Root); err == nil {
				heard = heard.after(root.Version, c.board.State().Whole)
			}
		} else {
			next = next.Add(time.Second)
		}
		delay.For(ctx, time.Until(next))
	}
}

// checkpointsExcess returns the disk that the checkpoint can take beyond the documents' share: itself,
// changes of half its size, and the copy that replaces both.
func (c *Cache) checkpointsExcess() int64 {
	most := int64(c.board.State().Checkpoint.Signed().Size) * 5 / 2
	return max(most-int64(c.config.Size)/documentShare, 0)
}

// heardOf is the newest version that a source has told of, and since when the cache has been behind.
type heardOf struct {
	newest uint64
	// first is the version that was heard of at that time.
	first uint64
	since time.Time
}

func (h heardOf) after(newest, offered uint64) heardOf {
	if h.first <= offered {
		h.first, h.since = newest, time.Now()
	}
	h.newest = newest
	return h
}

// refresh offers the newest version that a source has, and returns that source. Takedowns come first.
func (c *Cache) refresh(ctx context.Context, heard heardOf) (source *wire.Client, err error) {
	c.obey(ctx) // a pin may take seconds
	s, err := c.reader.Pin(ctx)
	// A pin is content with a mirror's version for ten minutes, and every mirror may be resting.
	if err == nil && s.Root().Version < heard.first && time.Since(heard.since) >= mirrorsGet {
		asking, cancel := context.WithTimeout(ctx, askEvery)
		defer cancel()
		if newer, err := c.reader.At(asking, max(heard.first, heard.newest)); err == nil {
			_ = s.Close() // never fails
			s = newer
		}
	}
	c.obey(ctx)
	if err != nil {
		return nil, err
	}
	source = s.Server()
	c.source.Store(new(source.String()))
	c.copyDocuments(ctx, source)
	c.offer(ctx, c.versions.add(s))
	return source, nil
}

// listen takes orders from other sources than the one that is followed, which may be cut off, until ctx ends.
func (c *Cache) listen(ctx context.Context) {
	for delay.For(ctx, askEvery) {
		c.reader.AskForTakedowns(ctx)
		c.obey(ctx)
		if c.followProblem.Load() == nil {
			c.dropContained()
		}
		retrying, cancel := context.WithTimeout(ctx, time.Second) // the fetch goes on
		c.fetcher.retry(retrying)
		cancel()
	}
}

// dropContained has the sources asked again for each withdrawn file that is a part of another, which may have expired.
func (c *Cache) dropContained() {
	for id, order := range takedown.ByObject(c.board.State().Takedowns.Orders) {
		if !order.Lifted {
			c.objects.remove(id)
		}
	}
}

// obey adopts the key lists and the orders that the reader has heard of.
func (c *Cache) obey(ctx context.Context) {
	c.adopt(ctx, c.reader.Takedowns(ctx).Serial)
}

// Hear takes in an announcement from a server that the caller watches, once the reader has its orders.
func (c *Cache) Hear(ctx context.Context, source *wire.Client, a wire.Announcement) {
	c.adopt(ctx, c.reader.KnownTakedowns().Serial)
	state := c.board.State()
	if !bytes.Equal(a.Heartbeat, state.HeartbeatNote) {
		_ = c.board.PostHeartbeat(a.Heartbeat)
	}
	c.wantCheckpoint(ctx, source, a.Checkpoint, time.Second)
}

// adopt shows the reader's key lists, and its orders if they have a newer serial.
func (c *Cache) adopt(ctx context.Context, serial uint64) {
	chain := c.reader.Chain()
	// Both take effect even if they can't be saved, and the board tries again.
	_ = c.board.FetchKeyLists(ctx, chain.Seq(), func(_ context.Context, seq uint64) ([]byte, error) { return chain.Note(seq), nil })
	if serial > c.board.State().Takedowns.Serial {
		orders, _ := trust.ParseTakedowns(c.reader.SavedTakedowns()) // the reader has verified it
		c.board.ShowTakedowns(orders)
	}
}

// copyDocuments takes a source's heartbeat, checkpoint and mirror list. One that fails waits for the next round.
func (c *Cache) copyDocuments(ctx context.Context, source *wire.Client) {
	asking, cancel := context.WithTimeout(ctx, askEvery)
	defer cancel()
	head, err := source.Head(asking, false)
	if err != nil {
		return
	}
	_ = c.board.PostHeartbeat(head.Heartbeat)
	c.wantCheckpoint(asking, source, head.Checkpoint, askEvery)
	if head.MirrorsAt.After(c.board.State().MirrorsAt()) {
		c.fetchingList.start(asking, askEvery, func(ctx context.Context) error {
			ctx, cancel := wire.WhileFlowing(ctx, askEvery)
			defer cancel()
			note, err := source.Mirrors(ctx)
			if err != nil {
				return err
			}
			return c.board.PostMirrors(note)
		})
	}
}

// wantCheckpoint has a source's checkpoint fetched, if it is news, and waits a little for it.
func (c *Cache) wantCheckpoint(ctx context.Context, source *wire.Client, at checkpoint.Position, wait time.Duration) {
	lacks := func() bool { return at.After(c.board.State().Checkpoint.Position()) }
	if !lacks() {
		c.checkpointProblem.Store(nil)
		return
	}
	c.fetchingCheckpoint.start(ctx, wait, func(ctx context.Context) error {
		err := c.board.SeekCheckpoint(ctx, source, append(slices.Clip(c.lastResorts), source), lacks)
		if ctx.Err() == nil {
			c.report(&c.checkpointProblem, "The checkpoint can't be fetched, so new tags are unknown here", err)
		}
		return err
	})
}

func (c *Cache) offer(ctx context.Context, s *session.Session) {
	old := c.versions.newest()
	if old == s {
		return
	}
	if old != nil {
		carrying, cancel := context.WithTimeout(ctx, carryFor)
		defer cancel()
		c.fetcher.carryOver(carrying, old.Root().Tree, s.Root().Tree)
	}
	c.versions.latest.Store(s)
	c.board.PostWhole(s.Root())
}

// watch waits until a source has a newer version whole, or other news since the last.
func (c *Cache) watch(ctx context.Context, source *wire.Client, last wire.Announcement) wire.Announcement {
	ctx, cancel := context.WithTimeout(ctx, askEvery+time.Second)
	defer cancel()
	state := c.board.State()
	w := wire.Watch{
		After: ^uint64(0), Whole: state.Whole + 1, Wait: askEvery,
		KeySeq:    max(state.Chain.Seq(), last.KeySeq),
		Takedowns: max(state.Takedowns.Serial, last.Takedowns) + 1,
	}
	if !c.fetchingCheckpoint.busy.Load() { // or the source would answer at once, again and again
		w.Checkpoint = new(state.Checkpoint.Position())
	}
	news, _ := source.Watch(ctx, w) // the next round finds another source
	return news
}

// upToDate is a transport that takes objects only from a reply that says it obeys every takedown.
// Any other might hold withdrawn chunks, which the cache can't tell from the rest.
type upToDate struct {
	http.RoundTripper
	serial *atomic.Uint64
}

var errLacksTakedown = errors.New("it doesn't show that it obeys every takedown; it is behind, or needs an upgrade")

func (t upToDate) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.ask(request)
	if !errors.Is(err, errLacksTakedown) || request.Method != http.MethodGet || request.URL.RawQuery != "" {
		return response, err
	}
	// A CDN keeps the header with the object, for a year. It has nothing that old under a new query.
	request = request.Clone(request.Context())
	request.URL.RawQuery = fmt.Sprint("takedowns=", t.serial.Load())
	return t.ask(request)
}

func (t upToDate) ask(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	path := request.URL.Path
	byHash := strings.HasSuffix(path, wire.PathObjects) || strings.Contains(path, wire.PathObject) || strings.Contains(path, wire.PathParts)
	serial, _ := strconv.ParseUint(response.Header.Get(wire.HeaderWithheld), 10, 64) // there is usually none
	if byHash && response.StatusCode == http.StatusOK && serial < t.serial.Load() {
		_ = response.Body.Close()
		return nil, fmt.Errorf("%s: %w", request.URL.Host, errLacksTakedown)
	}
	return response, nil
}
