package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	peerWitnesses = 4
	// replaceWitnessAfter is how long a peer may fail before another takes its place. Peers are otherwise kept
	// for good, since one that is dropped remembers an old watermark, and a backup of this disk still names it.
	replaceWitnessAfter = time.Hour
	// remindEvery bounds how long a witness that has restarted is without the watermark.
	remindEvery   = 30 * time.Second
	reportTimeout = 10 * time.Second
	// An origin node hears from the whole fleet, so it is told of burstReports switches in a row, and of one for
	// each burstEnds that passes. Beyond that it is told that the watermark is rising, and then nothing until it rests.
	burstReports = 8
	burstEnds    = 5 * time.Second
)

// witnesses are the servers that remember a mirror's [wire.Watermark]: the origin's nodes, and a few peers.
// They are told of each switch as it is committed, which never waits for them. After a reboot they
// say whether the disk has gone back. See [floor], and journal/rebooted-mirrors.md.
type witnesses struct {
	store   *store.Store
	board   *bulletin.Board
	sources *sources
	listed  func() []string // the other relays in the signed list
	log     *slog.Logger
	// ids are the names under which the mirror reports: its disk's, and its key's if it has one.
	// So a backup is still caught after either has been replaced.
	ids []string

	mu      sync.Mutex
	saved   savedWitnesses
	version uint64        // 0 while the mirror is in doubt, or it would vouch for itself
	raised  chan struct{} // closed when version rises
}

type savedWitnesses struct {
	ID    string   `json:"id"`
	Peers []string `json:"peers,omitempty"`
}

func openWitnesses(m *Mirror) (*witnesses, error) {
	w := &witnesses{store: m.store, board: m.board, sources: m.sources, log: m.log, raised: make(chan struct{})}
	w.listed = func() (urls []string) {
		for _, relay := range m.otherRelays() {
			urls = append(urls, relay.URL)
		}
		return urls
	}
	if err := loadMeta(m.store, witnessesKey, &w.saved); err != nil {
		return nil, err
	}
	if w.saved.ID == "" {
		w.saved.ID = rand.Text()
		w.setPeers(nil)
	}
	w.ids = []string{w.saved.ID}
	if m.pseudonym != "" {
		w.ids = append(w.ids, m.pseudonym)
	}
	return w, nil
}

// setPeers saves the witnesses. If that fails, the next run has others, which know nothing.
func (w *witnesses) setPeers(urls []string) {
	w.mu.Lock()
	w.saved.Peers = urls
	saved := w.saved
	w.mu.Unlock()
	if err := saveMeta(w.store, witnessesKey, saved); err != nil {
		w.log.Debug("the list of witnesses wasn't saved", "cause", err)
	}
}

func (w *witnesses) peers() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.saved.Peers)
}

// raise has the witnesses told of a version. It doesn't block.
func (w *witnesses) raise(version uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if version > w.version {
		w.version = version
		close(w.raised)
		w.raised = make(chan struct{})
	}
}

func (w *witnesses) watermark() (version uint64, raised <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.version, w.raised
}

// all returns the witnesses by URL.
func (w *witnesses) all() map[string]*wire.Client {
	all := map[string]*wire.Client{}
	if w.sources.fixed == nil {
		for _, url := range w.peers() {
			all[url] = wire.NewClient(url, w.sources.relayHTTP)
		}
	}
	for _, origin := range w.sources.origins() {
		all[origin.String()] = origin
	}
	return all
}

// choosePeers fills any vacancies at random, and drops those given.
func (w *witnesses) choosePeers(dropped []string) {
	before := w.peers()
	if w.sources.fixed != nil || (len(before) == peerWitnesses && len(dropped) == 0) {
		return
	}
	candidates := w.listed()
	for _, relay := range w.sources.relays() {
		candidates = append(candidates, relay.String())
	}
	mathrand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	var peers []string
	for _, url := range slices.Concat(before, candidates) {
		if len(peers) < peerWitnesses && !slices.Contains(peers, url) && !slices.Contains(dropped, url) {
			peers = append(peers, url)
		}
	}
	if !slices.Equal(peers, before) {
		w.setPeers(peers)
	}
}

// run keeps every witness informed until ctx ends.
func (w *witnesses) run(ctx context.Context) {
	var reporters sync.WaitGroup
	defer reporters.Wait()
	stops := map[string]context.CancelFunc{}
	gaveUp := make(chan string)
	var dropped []string
	for {
		version, raised := w.watermark()
		if version > 0 {
			w.choosePeers(dropped)
			dropped = nil
		}
		all := w.all()
		for url, stop := range stops {
			if all[url] == nil {
				stop()
				delete(stops, url)
			}
		}
		for url, witness := range all {
			if stops[url] == nil {
				reporting, stop := context.WithCancel(ctx)
				stops[url] = stop
				reporters.Go(func() { w.keepInformed(reporting, witness, gaveUp) })
			}
		}

		if version > 0 {
			raised = nil
		}
		select {
		case <-raised:
		case <-w.board.State().Changed: // perhaps with a new mirror list
		case <-time.After(remindEvery):
		case url := <-gaveUp:
			dropped = append(dropped, url)
		case <-ctx.Done():
			return
		}
	}
}

// keepInformed reports to one witness until ctx ends. It names the witness on gaveUp if that keeps failing.
func (w *witnesses) keepInformed(ctx context.Context, witness *wire.Client, gaveUp chan<- string) {
	pace := rate.NewLimiter(rate.Inf, burstReports)
	if w.sources.isOrigin(witness.String()) {
		pace = rate.NewLimiter(rate.Every(burstEnds), burstReports)
	}
	firstRetry := backoff{longest: burstEnds, last: detourAfter / 2} // a dead node costs each mirror several requests a try
	retry := firstRetry
	var report, delivered wire.Watermark
	route := route{witnesses: w, witness: witness}
	for answered := time.Now(); ctx.Err() == nil; {
		version, raised := w.watermark()
		if version != report.Version {
			report = wire.Watermark{Version: version, Rising: !pace.Allow()}
		}
		var err error
		if report == delivered { // a witness that misses a reminder merely knows nothing
			err = w.tell(ctx, witness, report)
		} else {
			err = route.deliver(ctx, report)
		}
		if err == nil {
			answered, delivered, retry = time.Now(), report, firstRetry
		}
		switch {
		case time.Since(answered) > replaceWitnessAfter:
			answered = time.Now()
			select {
			case gaveUp <- witness.String():
			case <-ctx.Done():
			}
		case errors.Is(err, fail.ErrNotFound), errors.Is(err, wire.ErrGetOnly): // an older release, or a strict proxy
			delay.For(ctx, jitter(remindEvery))
		case err != nil:
			awaitOrTimeout(ctx, raised, retry.next())
		case report.Rising:
			report = wire.Watermark{Version: w.awaitRest(ctx)}
		default:
			awaitOrTimeout(ctx, raised, jitter(remindEvery))
		}
	}
}

func (w *witnesses) tell(ctx context.Context, witness *wire.Client, report wire.Watermark) error {
	if report.Version == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_, err := witness.ReportWatermark(ctx, w.ids, report)
	return err
}

// awaitRest returns the watermark once it has stayed the same for burstEnds.
func (w *witnesses) awaitRest(ctx context.Context) uint64 {
	for {
		version, raised := w.watermark()
		if !awaitOrTimeout(ctx, raised, burstEnds) {
			return version
		}
	}
}

// awaitOrTimeout reports whether event came within that time, and before ctx ended.
func awaitOrTimeout(ctx context.Context, event <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-event:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

// tellLast gives every witness the watermark of a mirror that has stopped.
func (w *witnesses) tellLast(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leavePatience)
	defer cancel()
	version, _ := w.watermark()
	var reports sync.WaitGroup
	for _, witness := range w.all() {
		route := route{witnesses: w, witness: witness}
		reports.Go(func() { _ = route.deliver(ctx, wire.Watermark{Version: version}) }) // most have it already
	}
	reports.Wait()
}

// ask returns the highest watermark that any witness remembers.
// It gives each one time to answer, since any may have missed the last report.
func (w *witnesses) ask(ctx context.Context) (highest wire.Watermark) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var mu sync.Mutex
	var requests sync.WaitGroup
	for _, witness := range w.all() {
		requests.Go(func() {
			heard, err := witness.ReportWatermark(ctx, w.ids, wire.Watermark{})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				highest = highest.Later(heard)
			}
		})
	}
	requests.Wait()
	return highest
}
