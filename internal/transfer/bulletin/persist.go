package bulletin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
)

// Keys in the store's metadata. Each value is a signed note, which carries its
// own format version and is verified again when read.
const (
	rootKey      = "bulletin/root"
	heartbeatKey = "bulletin/heartbeat"
	mirrorsKey   = "bulletin/mirrors"
)

func keyListKey(seq uint64) string { return fmt.Sprintf("bulletin/keys/%d", seq) }

const (
	saveInterval = time.Minute
	// commitWait is how long a checkpoint waits to share a sync with its version, and after a failed save.
	commitWait = time.Second
)

// Open returns the Board saved in s. chain is the one from repo.toml.
func Open(s Store, chain *trust.Chain) (*Board, error) {
	for {
		note, err := s.Meta(keyListKey(chain.Seq() + 1))
		if err != nil {
			return nil, err
		}
		if note == nil {
			break
		}
		if chain, err = chain.Extend(note); err != nil {
			return nil, fmt.Errorf("saved key list: %w", err)
		}
	}
	if err := checkOwner(s, chain); err != nil {
		return nil, err
	}
	b := &Board{store: s, changed: make(chan struct{})}
	if err := b.saved.load(s, chain); err != nil {
		return nil, err
	}
	b.state.Store(&State{Chain: chain, Checkpoint: b.saved.held, Displaced: b.saved.displaced(), savedTags: b.saved.held.Tags(), Changed: b.changed})
	b.durable.Store(b.saved.held)
	if err := b.loadTakedowns(); err != nil {
		return nil, err
	}
	if root, ok := s.Newest(); ok {
		b.PostWhole(root)
	}
	for key, post := range map[string]func([]byte) error{
		rootKey:      func(note []byte) error { _, err := b.PostRoot(note); return err },
		heartbeatKey: b.PostHeartbeat,
		mirrorsKey:   b.loadMirrors,
	} {
		note, err := s.Meta(key)
		if err != nil {
			return nil, err
		}
		// One that is absent, or whose key has retired since, is simply heard again.
		_ = post(note)
	}
	return b, nil
}

// checkOwner refuses a store that holds another repository's versions, whose numbers
// would mean other bytes at the same URLs.
func checkOwner(s Store, chain *trust.Chain) error {
	first, err := s.Meta(keyListKey(1))
	if err != nil {
		return err
	}
	if bytes.Equal(first, chain.Note(1)) {
		return nil
	}
	if root, held := s.Newest(); held {
		_, err := chain.OpenRoot(root.Note)
		if err != nil && !errors.Is(err, trust.ErrRetiredKey) && !errors.Is(err, trust.ErrAbandoned) {
			return fail.As(fail.ErrUsage, "the data folder holds another repository (%q, under different keys): choose another --data folder", root.Repository)
		}
	}
	// With this the store stays ours even if it loses the later key lists that its roots need.
	_ = s.SetMeta(keyListKey(1), chain.Note(1))
	return nil
}

// loadMirrors is PostMirrors for the saved list, which is of use even if its key has retired.
func (b *Board) loadMirrors(note []byte) error {
	err := b.PostMirrors(note)
	if !errors.Is(err, trust.ErrRetiredKey) {
		return err
	}
	list, err := trust.ParseMirrors(note)
	b.update(func(s *State) bool {
		s.Mirrors = list
		return true
	})
	return err
}

// Save makes the key lists, the takedowns and the newest root, heartbeat, mirror list and checkpoint durable.
func (b *Board) Save() error {
	s := b.State()
	if err := b.saveCheckpoint(); err != nil {
		return err
	}
	for key, note := range map[string][]byte{rootKey: s.Newest.Note, heartbeatKey: s.HeartbeatNote, mirrorsKey: s.MirrorsNote} {
		if err := b.saveIfChanged(key, note); err != nil {
			return err
		}
	}
	return nil
}

// SaveKeyLists saves those that [Board.FetchKeyLists] could not.
func (b *Board) SaveKeyLists() error {
	chain := b.Chain()
	for seq := uint64(2); seq <= chain.Seq(); seq++ { // the first is in repo.toml
		if err := b.saveIfChanged(keyListKey(seq), chain.Note(seq)); err != nil {
			return err
		}
	}
	return nil
}

func (b *Board) saveIfChanged(key string, note []byte) error {
	if old, _ := b.store.Meta(key); note == nil || bytes.Equal(old, note) {
		return nil
	}
	if err := b.store.SetMeta(key, note); err != nil {
		return fmt.Errorf("save %s: %w", key, err)
	}
	return nil
}

// Run saves the Board now and then, at each new takedown, mirror list or checkpoint, and when ctx ends, which is when it returns.
// Only that last save's failure is reported: losing one costs only time.
func (b *Board) Run(ctx context.Context) error {
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { b.keepTakedownsSaved(ctx) })
	beside.Go(func() { b.saveCheckpoints(ctx) })
	for {
		saved := b.State().MirrorsAt()
		ended := ctx.Err() != nil
		if err := b.Save(); ended {
			return err
		}
		waiting, cancel := context.WithTimeout(ctx, saveInterval)
		_, _ = b.Wait(waiting, func(s *State) bool { return !s.MirrorsAt().Equal(saved) })
		cancel()
	}
}

// saveCheckpoints makes each new checkpoint durable, until ctx ends. One that changes
// a tag doesn't wait for its version, since readers wait for it.
func (b *Board) saveCheckpoints(ctx context.Context) {
	for {
		s, err := b.Wait(ctx, func(s *State) bool { return s.Checkpoint != b.SavedCheckpoint() })
		if err != nil {
			return
		}
		head := s.Checkpoint.Signed().Version
		waiting, cancel := context.WithTimeout(ctx, commitWait)
		_, _ = b.Wait(waiting, func(s *State) bool { return s.Whole >= head || !slices.Equal(s.savedTags, s.Checkpoint.Tags()) })
		cancel()
		if b.saveCheckpoint() != nil && !delay.For(ctx, commitWait) {
			return
		}
	}
}
