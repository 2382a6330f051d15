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

	"github.com/harborline/slipway/internal/format/object"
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
	Store   *store.Store
	Board   *bulletin.Board
	Hub     *feed.Hub
	Patches *patch.Maker
	// Signer returns the online key.
	Signer func() trust.Signer
	Log    *slog.Logger

	mu       sync.Mutex
	prepared change
	wake     context.CancelFunc // ends Run's wait

	// The rest belongs to Run.
	early     *coded // the last that was pushed without its key, until the next version
	guessed   uint64 // the version that it was for
	noneUntil time.Time
}

// A change leads from one tree to another.
type change struct{ from, to object.ID }

// coded is a bundle, with its key.
type coded struct {
	contents
	bundle trust.Bundle
	shreds *shred.Set
}

// Prepare begins the patch and the bundle for a tree that is whole in the store, and likely to be the next version. It returns at once.
func (m *Maker) Prepare(from, to object.ID) {
	m.Patches.Prepare(from, to)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.prepared = (change{from, to}); m.wake != nil {
		m.wake()
	}
}

// Run makes bundles until ctx ends. In a burst, only the newest version gets one.
func (m *Maker) Run(ctx context.Context) {
	m.Hub.SetFed(true)
	for last := m.Board.State().Whole; ctx.Err() == nil; {
		prepared := m.await(ctx, last)
		var err error
		if whole := m.Board.State().Whole; whole > last {
			last, err = whole, m.pushCommitted(ctx, whole)
		} else if !prepared.to.IsZero() {
			err = m.pushEarly(ctx, prepared)
		}
		if err != nil && ctx.Err() == nil {
			m.Log.Warn("a version is not pushed", "error", err)
		}
	}
}

// await returns once the node holds a version after that one, or a change has been prepared.
func (m *Maker) await(ctx context.Context, version uint64) (prepared change) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.mu.Lock()
	if m.wake = cancel; m.prepared != (change{}) {
		cancel()
	}
	m.mu.Unlock()
	_, _ = m.Board.Wait(ctx, func(s *bulletin.State) bool { return s.Whole > version }) // the caller looks
	m.mu.Lock()
	defer m.mu.Unlock()
	prepared, m.prepared = m.prepared, change{}
	return prepared
}

// pushEarly pushes a change without its key. It does so once for each version, which bounds what refused publishes cost the fleet.
func (m *Maker) pushEarly(ctx context.Context, c change) error {
	head := m.Board.State().Newest
	if c.from != head.Tree || m.guessed > head.Version || time.Now().Before(m.noneUntil) || !m.Hub.HasSubscribers() {
		return nil
	}
	contents := m.expected(ctx, head.Version+1, c)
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
