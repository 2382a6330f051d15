package bulletin

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

// A checkpoint is saved in the store's metadata as numbered parts. Part 0 is a whole
// checkpoint, and each later part has the changes since the one before.
func checkpointKey(part int) string { return fmt.Sprintf("bulletin/checkpoint/%d", part) }

// leastToMerge keeps a small checkpoint from being rewritten at every change.
const leastToMerge = 16 << 10

// Metadata is the part of a *store.Store that [ReadCheckpoints] needs.
type Metadata interface {
	Meta(key string) ([]byte, error)
}

// ReadCheckpoints returns the [State.Checkpoint] and [State.Displaced] that a store has saved.
// One that the chain can't verify is left out.
func ReadCheckpoints(s Metadata, chain *trust.Chain) (held *checkpoint.Checkpoint, displaced Displaced, err error) {
	var saved checkpointLog
	err = saved.load(s, chain)
	return saved.held, saved.displaced(), err
}

// A checkpointLog knows what the store has of the Board's checkpoints.
type checkpointLog struct {
	mu          sync.Mutex
	held        *checkpoint.Checkpoint
	slots       []*checkpoint.Checkpoint // the displaced ones; nil if unverified
	parts       int                      // that make up held
	stored      int                      // parts, those left over from before a merge included
	changeBytes uint64                   // in all parts of held but the first
}

// load stops at a part that doesn't continue the one before, as a crash during a merge leaves.
func (l *checkpointLog) load(s Metadata, chain *trust.Chain) error {
	for ; ; l.stored++ {
		data, err := s.Meta(checkpointKey(l.stored))
		if err != nil {
			return err
		}
		if data == nil {
			break
		}
		if l.parts == l.stored {
			l.loadPart(chain, data)
		}
	}
	for {
		data, err := s.Meta(displacedKey(len(l.slots)))
		if data == nil || err != nil {
			return err
		}
		c, _ := checkpoint.Open(chain, nil, data) // or nil
		l.slots = append(l.slots, c)
	}
}

func (l *checkpointLog) displaced() Displaced {
	return slices.DeleteFunc(slices.Clone(l.slots), func(c *checkpoint.Checkpoint) bool { return c == nil })
}

// writeDisplaced goes upwards. A checkpoint only ever moves down, so a crash may leave it in two slots, but not in none.
func (l *checkpointLog) writeDisplaced(s Store, all Displaced) error {
	for i, c := range all {
		if i < len(l.slots) && l.slots[i] == c {
			continue
		}
		if err := s.SetMeta(displacedKey(i), c.Encode(0)); err != nil {
			return err
		}
		l.slots = slices.Replace(l.slots, i, min(i+1, len(l.slots)), c)
	}
	for ; len(l.slots) > len(all); l.slots = l.slots[:len(l.slots)-1] {
		if err := s.SetMeta(displacedKey(len(l.slots)-1), nil); err != nil {
			return err
		}
	}
	return nil
}

func (l *checkpointLog) loadPart(chain *trust.Chain, data []byte) {
	next, _ := checkpoint.Open(chain, l.held, data) // or nil
	if next.Position().After(l.held.Position()) {
		l.count(next, data)
	}
}

// count notes that the next part, with that data, makes c.
func (l *checkpointLog) count(c *checkpoint.Checkpoint, data []byte) {
	if l.parts > 0 {
		l.changeBytes += uint64(len(data))
	}
	l.held = c
	l.parts++
}

// write brings the store up to date with the Board, but doesn't sync it. With merge, parts
// that have grown to half of the checkpoint's size are replaced by one.
func (l *checkpointLog) write(b *Board, merge bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := b.State()
	_ = b.SaveTakedowns() // the checkpoint's orders go first; Erase reports a failure
	if err := l.writeDisplaced(b.store, s.Displaced); err != nil {
		return err
	}
	c := s.Checkpoint
	merge = merge && l.changeBytes > max(c.Signed().Size/2, leastToMerge)
	if c == l.held && !merge {
		return nil
	}
	shared := c.Shared(l.held.Position())
	if merge || shared == 0 {
		return l.replace(b.store, c)
	}
	data := c.Encode(shared)
	if err := b.store.SetMetaLazily(checkpointKey(l.parts), data); err != nil {
		return err
	}
	l.count(c, data)
	l.stored = max(l.stored, l.parts)
	return nil
}

// replace makes c durable as part 0, and then deletes the other parts.
func (l *checkpointLog) replace(s Store, c *checkpoint.Checkpoint) error {
	if err := s.SetMeta(checkpointKey(0), c.Encode(0)); err != nil {
		return err
	}
	l.held, l.parts, l.changeBytes = c, 1, 0
	for l.stored = max(l.stored, 1); l.stored > 1; l.stored-- {
		if err := s.SetMetaLazily(checkpointKey(l.stored-1), nil); err != nil {
			return err
		}
	}
	return nil
}

// PrepareCommit saves what must be on disk with a version: the key lists, which readers need to
// verify it, and the checkpoint, which has its id. The commit's own sync makes that durable.
func (b *Board) PrepareCommit() error {
	if err := b.SaveKeyLists(); err != nil {
		return err
	}
	if err := b.saved.write(b, false); err != nil {
		return fmt.Errorf("save the checkpoint: %w", err)
	}
	return nil
}

// saveCheckpoint makes the checkpoint durable.
func (b *Board) saveCheckpoint() error {
	if err := b.SaveKeyLists(); err != nil {
		return err
	}
	b.syncing.Lock()
	defer b.syncing.Unlock()
	c := b.State().Checkpoint // or a later one is written
	if c == nil {
		return nil
	}
	if err := errors.Join(b.saved.write(b, true), b.store.SyncMeta()); err != nil {
		return fmt.Errorf("save the checkpoint: %w", err)
	}
	b.durable.Store(c)
	if !slices.Equal(b.State().savedTags, c.Tags()) {
		b.update(func(s *State) bool {
			s.savedTags = c.Tags()
			return true
		})
	}
	return nil
}

// SavedCheckpoint returns the last checkpoint to become durable, or nil.
func (b *Board) SavedCheckpoint() *checkpoint.Checkpoint { return b.durable.Load() }

// HasSaved reports whether a restart would leave a tag as it is.
func (s *State) HasSaved(tag checkpoint.Tag) bool {
	i, found := slices.BinarySearchFunc(s.savedTags, tag, checkpoint.CompareTags)
	return found && s.savedTags[i] == tag
}
