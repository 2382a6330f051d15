package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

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
	// replaceNeededAfter applies while too few peers are left to vouch, and the origin can be told of the change.
	replaceNeededAfter = time.Minute
	// renameEvery spaces the new names that a witness can cause by claiming too much.
	renameEvery = 10 * time.Minute
	// anyVersion is what a witness knows of if it would vouch for no disk.
	anyVersion = math.MaxUint64
)

// witnesses are the servers that remember a mirror's [wire.Watermark]: the origin's nodes, and a few peers.
// They are told of each switch as it is committed, and /latest moves once enough of them know. After a reboot they
// say whether the disk has gone back. See [floor], [panel], and journal/rebooted-mirrors.md.
type witnesses struct {
	store   *store.Store
	board   *bulletin.Board
	sources *sources
	floor   *floor
	listed  func() []string // the other relays in the signed list
	log     *slog.Logger
	// keyName and pseudonym are of the mirror's key, if it has one.
	keyName, pseudonym string
	// news wakes run.
	news chan struct{}

	saving   sync.Mutex // keeps saves in order
	mu       sync.Mutex
	saved    savedWitnesses
	panel    panel
	version  uint64        // 0 while the mirror is in doubt, or it would vouch for itself
	raisedAt time.Time     // when version first passed what had been told
	raised   chan struct{} // closed when version rises, or a reminder is due
	// knows has the highest version that each witness has been told of under the present name, and failingSince
	// when each began to fail, unless it has answered since.
	knows        map[string]uint64
	failingSince map[string]time.Time
	exchanges    map[string]exchange
	// shared says that another mirror reports under the disk's name.
	shared    bool
	renamedAt time.Time
}

type savedWitnesses struct {
	// ID is the disk's name. It is only ever used with one key, and told to one set of witnesses.
	ID    string   `json:"id"`
	Key   string   `json:"key,omitempty"`
	Told  []string `json:"told,omitempty"`
	Nodes []string `json:"nodes,omitempty"` // those of Told that are the origin's members
	Peers []string `json:"peers,omitempty"`

	Former []formerName  `json:"former,omitempty"`
	Pledge *outagePledge `json:"pledge,omitempty"`
}

func openWitnesses(m *Mirror) (*witnesses, error) {
	w := &witnesses{
		store: m.store, board: m.board, sources: m.sources, floor: m.floor, log: m.log, keyName: m.name, pseudonym: m.pseudonym,
		news: make(chan struct{}, 1), raised: make(chan struct{}), knows: map[string]uint64{}, failingSince: map[string]time.Time{},
		exchanges: map[string]exchange{},
	}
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
		_ = w.save(func(saved *savedWitnesses) { saved.ID = rand.Text() }) // or the next run has a name that nobody knows
	}
	return w, nil
}

// save changes what is saved. The change holds for this run even if that fails.
func (w *witnesses) save(change func(*savedWitnesses)) error {
	w.saving.Lock()
	defer w.saving.Unlock()
	w.mu.Lock()
	change(&w.saved)
	saved := w.saved
	w.mu.Unlock()
	err := saveMeta(w.store, witnessesKey, saved)
	if err != nil {
		w.log.Debug("the list of witnesses wasn't saved", "cause", err)
	}
	return err
}

func (w *witnesses) state() savedWitnesses {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.saved
}

// ids returns the names under which the mirror reports: its disk's, and its key's if it has one.
// So a backup is still caught after either has been replaced.
func (w *witnesses) ids() []string {
	if w.pseudonym == "" {
		return []string{w.state().ID}
	}
	return []string{w.state().ID, w.pseudonym}
}

// raise has the witnesses told of a version. It doesn't block.
func (w *witnesses) raise(version uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if version <= w.version {
		return
	}
	if w.floor.told.Load() >= w.version {
		w.raisedAt = time.Now()
	}
	w.version = version
	w.signal()
	w.release()
}

// remind has the witnesses told again at once, which shows whether the origin is down. It doesn't block.
func (w *witnesses) remind() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.signal()
}

// signal needs mu.
func (w *witnesses) signal() {
	close(w.raised)
	w.raised = make(chan struct{})
}

func (w *witnesses) watermark() (version uint64, raised <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.version, w.raised
}

// release lets /latest go as far as the witnesses have been told. The caller holds mu.
func (w *witnesses) release() {
	told := min(w.version, w.panel.told(w.knows))
	if w.saved.Pledge != nil {
		told = min(told, w.saved.Pledge.Version)
	}
	if w.floor.noteTold(told) {
		w.raisedAt = time.Now()
	}
}

// patience returns how much longer a reader should wait for the witnesses to hear of the newest version.
func (w *witnesses) patience() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return tellingTakes - time.Since(w.raisedAt)
}

// answers reports whether a witness took the last report to it. The caller holds mu.
func (w *witnesses) answers(url string) bool {
	_, failing := w.failingSince[url]
	return !failing
}

func (w *witnesses) wake() {
	select {
	case w.news <- struct{}{}:
	default:
	}
}

// choosePeers returns the peers, without those that keep failing, and with any vacancies filled at random.
// The relays in the mirror's plan come first: they are in its region, and /latest waits for a round trip to two.
func (w *witnesses) choosePeers() (peers []string) {
	if w.sources.fixed != nil {
		return nil
	}
	w.mu.Lock()
	before, patience := w.saved.Peers, replaceWitnessAfter
	if !w.panel.peers.hasQuorum(w.answers) && w.panel.originHasQuorum(w.answers) {
		patience = replaceNeededAfter
	}
	dropped := slices.DeleteFunc(slices.Clone(before), func(url string) bool {
		return w.answers(url) || time.Since(w.failingSince[url]) < patience
	})
	w.mu.Unlock()
	if len(before) == peerWitnesses && len(dropped) == 0 {
		return before
	}
	candidates := w.listed()
	for _, relay := range w.sources.relays() {
		candidates = append(candidates, relay.String())
	}
	w.sources.mu.Lock()
	near := w.sources.planned()
	w.sources.mu.Unlock()
	for _, url := range slices.Concat(before, shuffled(near), shuffled(candidates)) {
		if len(peers) < peerWitnesses && !slices.Contains(peers, url) && !slices.Contains(dropped, url) {
			peers = append(peers, url)
		}
	}
	return peers
}

func shuffled(urls []string) []string {
	mathrand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	return urls
}

// convene settles who is told, and under what name. It reports whether either has changed.
// A backup names the witnesses of its day, so when those change the disk takes a new name, and the old one is retracted.
func (w *witnesses) convene() (_ panel, changed bool) {
	peers := w.choosePeers()
	next := w.sources.panelWith(peers)
	w.mu.Lock()
	old, shared := w.saved, w.shared
	begun := w.panel.clients != nil
	w.mu.Unlock()
	nodes := slices.Sorted(slices.Values(next.origin[0].urls))
	same := slices.Equal(old.Told, next.urls()) && slices.Equal(old.Nodes, nodes) && old.Key == w.keyName && !shared
	if same && begun {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.panel.origin = next.origin // whose quorums follow the number of members
		w.release()
		return next, false
	}
	if shared {
		w.log.Info("another mirror reports under this disk's name, as a copy of its data folder would, so this one takes a new name")
	}
	if !same {
		_ = w.save(func(saved *savedWitnesses) { // or the next run does this again
			if saved.Told != nil || shared {
				if !shared {
					saved.leave(saved.ID, saved.Told, saved.Peers)
				}
				saved.ID = rand.Text()
			}
			saved.Key, saved.Told, saved.Nodes, saved.Peers = w.keyName, next.urls(), nodes, peers
			clear(w.knows)
		})
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.panel, w.shared = next, false
	maps.DeleteFunc(w.failingSince, func(url string, _ time.Time) bool { return next.clients[url] == nil })
	clear(w.exchanges)
	return next, true
}

// run keeps every witness informed until ctx ends.
func (w *witnesses) run(ctx context.Context) {
	for version, raised := w.watermark(); version == 0; version, raised = w.watermark() {
		select {
		case <-raised:
		case <-ctx.Done():
			return
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { w.keepPledging(ctx) })
	stop := func() {}
	defer func() { stop() }()
	for ctx.Err() == nil {
		if witnesses, changed := w.convene(); changed {
			stop()
			telling, cancel := context.WithCancel(ctx)
			stop = cancel
			for _, witness := range witnesses.clients {
				reporter := w.reporterTo(witness)
				tasks.Go(func() { reporter.run(telling) })
			}
			tasks.Go(func() { w.keepRetracting(telling) })
			if w.sources.fixed != nil {
				tasks.Go(func() { w.keepCarrying(telling) })
			}
		}
		select {
		case <-w.news:
		case <-time.After(remindEvery):
		case <-ctx.Done():
		}
	}
}

// tellLast gives every witness the watermark of a mirror that has stopped.
func (w *witnesses) tellLast(ctx context.Context) {
	version, _ := w.watermark()
	if version == 0 {
		return
	}
	witnesses, _ := w.convene()
	telling, cancel := context.WithTimeout(ctx, leavePatience)
	defer cancel()
	var reports sync.WaitGroup
	for _, witness := range witnesses.clients {
		reporter := w.reporterTo(witness)
		reports.Go(func() { _ = reporter.send(telling, wire.Watermark{Version: version}) }) // most have it already
	}
	reports.Go(func() { w.retract(telling) })
	if w.sources.fixed != nil {
		reports.Go(func() { w.carry(telling, w.ids(), wire.Watermark{Version: version}) })
	}
	reports.Wait()
	pledging, cancel := context.WithTimeout(ctx, leavePatience)
	defer cancel()
	w.reviewPledge(pledging)
}

// vouch returns the most that a mirror with that version on its disk can have offered, if its witnesses can tell,
// or else the origin behind them.
func (w *witnesses) vouch(ctx context.Context, held uint64) (bound uint64, ok bool) {
	saved := w.state()
	witnesses := w.sources.panelWith(saved.Peers)
	answers, beyond := w.ask(ctx, witnesses)
	highest := max(highestOf(answers).Version, beyond.Version)
	if bound, ok := witnesses.bound(answers, held); ok && highest <= bound {
		return bound, true
	}
	if pledge := saved.Pledge; pledge != nil && pledge.Version == held && highest <= held && w.upholds(ctx, *pledge) {
		return held, true
	}
	return beyond.Head, beyond.Head >= held
}

// ask returns what some witnesses remember of the mirror, and what the servers behind its sources do.
func (w *witnesses) ask(ctx context.Context, witnesses panel) (answers map[string]wire.Watermark, beyond wire.WatermarkReply) {
	carried := make(chan wire.WatermarkReply, 1)
	go func() { carried <- w.carry(ctx, w.ids(), wire.Watermark{}) }()
	answers = report(ctx, witnesses.clients, w.ids(), wire.Watermark{})
	return answers, <-carried
}

// mostHeard returns the highest version that any fixed source, or server behind one, has heard of from the mirror.
// That is anyVersion if it has had other sources since, or if one doesn't answer.
func (w *witnesses) mostHeard(ctx context.Context) uint64 {
	sources := w.sources.panelWith(nil)
	answers, beyond := w.ask(ctx, sources)
	if len(answers) < len(sources.clients) {
		return anyVersion
	}
	return max(highestOf(answers).Version, beyond.Version)
}

// report gives some witnesses one watermark, and returns the answers that come within askTimeout.
func report(ctx context.Context, to map[string]*wire.Client, ids []string, watermark wire.Watermark) map[string]wire.Watermark {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers := map[string]wire.Watermark{}
	var mu sync.Mutex
	var requests sync.WaitGroup
	for url, witness := range to {
		requests.Go(func() {
			heard, err := witness.ReportWatermark(ctx, ids, watermark)
			mu.Lock()
			defer mu.Unlock()
			if err == nil || isNoWitness(err) {
				answers[url] = heard
			}
		})
	}
	requests.Wait()
	return answers
}

// isNoWitness reports whether an error shows a server that takes no watermarks, and so vouches for nothing:
// an older release, or one behind a strict proxy.
func isNoWitness(err error) bool {
	return errors.Is(err, fail.ErrNotFound) || errors.Is(err, wire.ErrGetOnly)
}
