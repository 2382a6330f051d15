// Package watch is the reader that sits on a server's host, outside its process.
// It notes when each version first gives right bytes and what the server uses,
// and shows that record over HTTP. It takes no orders.
package watch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/delay"
)

// These bound the time from one look at the server to the next.
const (
	shortestPause  = 5 * time.Millisecond
	pauseWhileDown = 50 * time.Millisecond
	longestPause   = 250 * time.Millisecond
)

// Event is a version's first right answer, or else a wrong answer.
type Event struct {
	At      time.Time     `json:"at"` // by the watcher's clock
	Version uint64        `json:"version"`
	Tree    standin.State `json:"tree,omitzero"`
	Wrong   string        `json:"wrong,omitempty"`
}

// Watcher watches one server.
type Watcher struct {
	Server string // its URL
	Meter  Meter
	Log    io.Writer // gets each event and each reading, as a line of JSON

	mu       sync.Mutex
	events   []Event
	readings []reading
	noted    chan struct{} // closed when events grows; nil while nobody waits
}

// Run watches until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { Follow(ctx, nil, w.Server, w.note) })
	running.Go(func() { w.meter(ctx) })
	running.Wait()
}

// Dial makes a connection. The nil Dial makes it from this host.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Follow notes a server's events until ctx ends.
func Follow(ctx context.Context, dial Dial, server string, note func(Event)) {
	transport := &http.Transport{DialContext: dial, DisableCompression: true}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, Timeout: 10 * time.Second}

	var offered uint64 // by the last answer
	var checked Event  // the last version that gave right or wrong bytes
	for delay.For(ctx, shortestPause) {
		if offered == checked.Version {
			awaitNewer(ctx, client, server, offered)
		}
		latest, err := cluster.Latest(ctx, client, server)
		if err != nil {
			delay.For(ctx, pauseWhileDown)
			continue
		}
		if latest < offered {
			note(Event{At: time.Now(), Version: latest, Wrong: fmt.Sprintf("went back from version %d to %d", offered, latest)})
		}
		offered = latest
		if latest == checked.Version {
			continue
		}
		tree, err := check(ctx, client, server, latest, checked.Tree)
		switch {
		case err == nil:
			checked = Event{At: time.Now(), Version: latest, Tree: tree}
			note(checked)
		case errors.Is(err, ErrWrongBytes):
			checked = Event{At: time.Now(), Version: latest, Wrong: err.Error()}
			note(checked)
		}
	}
}

// awaitNewer returns when the server says that it holds a later version whole, or after
// longestPause. Asking for /latest every few milliseconds instead takes a tenth of a core.
// The answer only says when to look, so it is ignored.
func awaitNewer(ctx context.Context, client *http.Client, server string, version uint64) {
	_, _ = cluster.Get(ctx, client, fmt.Sprintf("%s/watch?after=%d&whole=%d&wait=%v", server, int64(math.MaxInt64), version+1, longestPause))
}

// ErrWrongBytes is an answer that differs from what the version must hold.
var ErrWrongBytes = errors.New("wrong bytes")

// check learns from a version's serial what it must hold, and probes each kind of
// change that it has had since an earlier tree.
func check(ctx context.Context, client *http.Client, server string, version uint64, earlier standin.State) (standin.State, error) {
	serial, err := cluster.Get(ctx, client, fmt.Sprintf("%s/v/%d/%s", server, version, standin.SerialPath))
	if err != nil {
		return standin.State{}, err
	}
	tree, err := standin.ParseState(serial)
	if err != nil {
		return standin.State{}, fmt.Errorf("%w: %w", ErrWrongBytes, err)
	}
	for _, change := range tree.Since(earlier) {
		if err := Probe(ctx, client, server, version, change.Payload); err != nil {
			return standin.State{}, err
		}
	}
	folder := fmt.Sprintf("%s/v/%d/", server, version)
	return tree, errors.Join(checkUnreleased(ctx, client, folder+tree.Tree().Unreleased().Path), checkPackages(ctx, client, folder))
}

// checkUnreleased wants a file to be absent that is at most staged.
func checkUnreleased(ctx context.Context, client *http.Client, url string) error {
	_, err := cluster.Get(ctx, client, url)
	if err == nil {
		return fmt.Errorf("%s: %w, since it is not released", url, ErrWrongBytes)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// checkPackages probes a version's real index, if it has one.
func checkPackages(ctx context.Context, client *http.Client, folder string) error {
	tail, err := cluster.Get(ctx, client, folder+standin.TailPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	got, err := cluster.Get(ctx, client, folder+standin.PackagesPath, "Range", fmt.Sprint("bytes=-", len(tail)))
	if err != nil {
		return err
	}
	if !bytes.Equal(got, tail) {
		return fmt.Errorf("%s: %w at the end", folder+standin.PackagesPath, ErrWrongBytes)
	}
	return nil
}

// Probe reads a random range of one of the files from a version. It reads one packet's
// worth, so that it waits in the server's queues as a reader would without adding to them.
func Probe(ctx context.Context, client *http.Client, server string, version uint64, files []standin.File) error {
	f := files[rand.N(len(files))]
	length := min(f.Size, 1000)
	offset := rand.N(f.Size - length + 1)
	url := fmt.Sprintf("%s/v/%d/%s", server, version, f.Path)
	got, err := cluster.Get(ctx, client, url, "Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	if err != nil {
		return err
	}
	if !bytes.Equal(got, f.Range(offset, length)) {
		return fmt.Errorf("%s: %w at offset %d", url, ErrWrongBytes, offset)
	}
	return nil
}

func (w *Watcher) note(e Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.events = append(w.events, e)
	w.log(e)
	if w.noted != nil {
		close(w.noted)
		w.noted = nil
	}
}

// log needs w.mu.
func (w *Watcher) log(line any) {
	_ = json.NewEncoder(w.Log).Encode(line) // a test may fill the disk, and the record in memory stands
}

// eventsAfter returns the events later than a time, and a channel that is closed at the next.
func (w *Watcher) eventsAfter(since time.Time) ([]Event, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.noted == nil {
		w.noted = make(chan struct{})
	}
	first := slices.IndexFunc(w.events, func(e Event) bool { return e.At.After(since) })
	if first < 0 {
		return nil, w.noted
	}
	return slices.Clone(w.events[first:]), w.noted
}
