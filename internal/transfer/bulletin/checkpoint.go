package bulletin

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// AdoptCheckpoint keeps a checkpoint if it is the latest so far. Its takedowns come into force
// first. It waits for no disk. One under a retired key is ignored.
//
// If the Board's own did not lead to it, that joins the [Displaced].
func (b *Board) AdoptCheckpoint(c *checkpoint.Checkpoint) error {
	isNews := func(s *State) bool {
		return c.Position().KeySeq == s.Chain.Seq() && checkpoint.Compare(s.Checkpoint, c.Position()) == checkpoint.Ahead
	}
	held := b.State()
	if !isNews(held) {
		return nil
	}
	if note := c.TakedownsAfter(c.Shared(held.Checkpoint.Position())); len(note) > 0 {
		if err := b.PostTakedowns(note); err != nil {
			return fmt.Errorf("the takedowns of checkpoint %d: %w", c.Position().Seq, err)
		}
	}
	b.showing.Lock()
	admin := b.admin
	b.showing.Unlock()
	b.update(func(s *State) bool {
		if !isNews(s) {
			return false
		}
		s.Displaced = s.Displaced.after(s.Checkpoint, c, admin)
		s.Checkpoint = c
		return true
	})
	b.dropSettledOrders()
	return nil
}

// PostCheckpointChanges adopts the checkpoint in an announcement, if it has one. base is the one that the watch named.
func (b *Board) PostCheckpointChanges(base *checkpoint.Checkpoint, a wire.Announcement) error {
	if len(a.CheckpointChanges) == 0 {
		return nil
	}
	c, err := checkpoint.Open(b.Chain(), base, a.CheckpointChanges)
	if err != nil {
		return err
	}
	return b.AdoptCheckpoint(c)
}

// FetchCheckpoint adopts a server's checkpoint, with any key lists that it needs.
func (b *Board) FetchCheckpoint(ctx context.Context, source *wire.Client) error {
	for {
		held := b.State()
		base := held.Checkpoint
		if base.Position().KeySeq < held.Chain.Seq() { // after a recovery, the changes would be fetched in vain
			base = nil
		}
		c, err := source.Checkpoint(ctx, held.Chain, base)
		if err == nil {
			return b.AdoptCheckpoint(c)
		}
		if !errors.Is(err, trust.ErrUnknownKey) {
			return err
		}
		if err := b.FetchKeyLists(ctx, held.Chain.Seq()+1, source.KeyList); err != nil {
			return err
		}
	}
}

// announceCheckpoint adds to an announcement what a watcher lacks of the checkpoint, if that is little.
func announceCheckpoint(a *wire.Announcement, s *State, w wire.Watch) {
	a.Checkpoint = s.Checkpoint.Position()
	if w.Checkpoint == nil || !a.Checkpoint.After(*w.Checkpoint) {
		return
	}
	if shared := s.Checkpoint.Shared(*w.Checkpoint); shared == w.Checkpoint.Seq {
		a.CheckpointChanges, _ = s.Checkpoint.EncodeWithin(shared, wire.MaxAnnouncedChanges)
	}
}

// hasNewCheckpoint reports whether the checkpoint should wake a watcher. That of a publish is
// posted just before its root, and waits for that: a watcher woken in between would hear of the
// version a round trip later.
func hasNewCheckpoint(s *State, w wire.Watch) bool {
	at := s.Checkpoint.Position()
	return w.Checkpoint != nil && at.After(*w.Checkpoint) && at.KeySeq >= w.KeySeq && s.Checkpoint.Signed().Version <= s.Newest.Version
}
