// Package bundle makes what the origin pushes of each version: the records of its first new
// blobs, in the tree's order, encrypted, and cut into shreds under a signed root.
//
// A bundle may spread while its publish is being committed. Its key is given out only if the
// committed version calls for exactly the same blobs, which anyone could by then ask for.
//
// Every node of one release makes the same bundle, so a holder may mix their shreds.
package bundle

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/patch"
	"github.com/harborline/slipway/internal/transfer/push/feed"
)

// afterWrongGuess is how long no bundle is pushed early, once one has been in vain. Publishes then overlap, and more would be.
const afterWrongGuess = 10 * time.Second

// A Maker gives an origin node's hub a bundle for each version that the node comes to hold.
type Maker struct {
	Store *store.Store
	Board *bulletin.Board
	Hub   *feed.Hub
	// Forecasts tell of the trees that are likely to be the next version.
	Forecasts <-chan patch.Forecast
	// Signer returns the online key.
	Signer func() trust.Signer
	Log    *slog.Logger

	early     *coded // the last that was pushed without its key, until the next version
	guessed   uint64 // the version that it was for
	noneUntil time.Time
}

// coded is a bundle, with its key.
type coded struct {
	contents
	bundle trust.Bundle
	shreds *shred.Set
}

// Run makes bundles until ctx ends. In a burst, only the newest version gets one.
func (m *Maker) Run(ctx context.Context) {
	last := m.Board.State().Whole
	m.Hub.SetFed(true)
	committed := make(chan struct{}, 1)
	var watching sync.WaitGroup
	defer watching.Wait()
	seen := last
	watching.Go(func() { m.watch(ctx, seen, committed) })
	for {
		var err error
		select {
		case <-ctx.Done():
			return
		case forecast := <-m.Forecasts:
			if m.Board.State().Newest.Version == last {
				err = m.pushEarly(ctx, forecast)
			}
		case <-committed:
			if whole := m.Board.State().Whole; whole > last {
				last, err = whole, m.pushCommitted(ctx, whole)
			}
		}
		if err != nil && ctx.Err() == nil {
			m.Log.Warn("a version is not pushed", "error", err)
		}
	}
}

// watch signals each time that the node holds a newer version, until ctx ends.
func (m *Maker) watch(ctx context.Context, version uint64, committed chan<- struct{}) {
	for {
		state, err := m.Board.Wait(ctx, func(s *bulletin.State) bool { return s.Whole > version })
		if err != nil {
			return
		}
		version = state.Whole
		select {
		case committed <- struct{}{}:
		default:
		}
	}
}

// pushEarly pushes a change without its key. It does so once for each version, which bounds what refused publishes cost the fleet.
func (m *Maker) pushEarly(ctx context.Context, f patch.Forecast) error {
	head := m.Board.State().Newest
	if f.From != head.Tree || m.guessed > head.Version || time.Now().Before(m.noneUntil) || !m.Hub.HasSubscribers() {
		return nil
	}
	contents := m.expected(ctx, head.Version+1, f)
	if len(contents.blobs) == 0 {
		return nil
	}
	early, err := m.code(contents)
	if err != nil {
		return err
	}
	m.early, m.guessed = early, contents.version
	return m.open(early.bundle.Sealed(), early.shreds)
}

func (m *Maker) pushCommitted(ctx context.Context, version uint64) error {
	b := m.early
	if m.early = nil; !m.Hub.HasSubscribers() {
		return nil
	}
	_, release, err := m.Store.Acquire(version)
	if err != nil {
		return err
	}
	defer release()
	if contents := m.committed(ctx, version); b == nil || !b.equal(contents) {
		if b != nil {
			m.noneUntil = time.Now().Add(afterWrongGuess)
		}
		if b, err = m.code(contents); err != nil {
			return err
		}
	}
	return m.open(b.bundle, b.shreds)
}

func (m *Maker) code(c contents) (*coded, error) {
	content := m.records(c.blobs)
	b := trust.Bundle{Repository: m.Board.State().Newest.Repository, Version: c.version, Takedowns: c.takedowns, Size: uint64(len(content))}
	b.Key = m.Signer().BundleKey(c.version, content)
	b.Cipher().XORKeyStream(content, content)
	shreds, err := shred.Encode(content)
	b.Shreds = shreds.Root()
	return &coded{c, b, shreds}, err
}

func (m *Maker) open(b trust.Bundle, shreds *shred.Set) error {
	note, err := m.Signer().SignBundle(b)
	if err == nil && !m.Hub.Unseal(note) {
		m.Hub.Open(note, shreds)
	}
	return err
}
