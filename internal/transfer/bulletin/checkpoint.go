package bulletin

import (
	"context"
	"errors"
	"fmt"
	"time"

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

// checkpointTurn is how long a source that isn't trusted to be quick has to send a checkpoint.
const checkpointTurn = time.Minute

// SeekCheckpoint fetches checkpoints while one is wanted. first, unless it is nil, has a minute. Then each
// of the others goes on from there, for as long as it keeps sending. It fails if all of those do.
func (b *Board) SeekCheckpoint(ctx context.Context, first *wire.Client, others []*wire.Client, wanted func() bool) error {
	if first != nil && wanted() {
		asking, cancel := context.WithTimeout(ctx, checkpointTurn)
		_ = b.FetchCheckpoint(asking, first) // the others are asked next
		cancel()
	}
	var failures []error
	for _, source := range others {
		if !wanted() {
			return nil
		}
		asking, cancel := wire.WhileFlowing(ctx, checkpointTurn)
		if err := b.FetchCheckpoint(asking, source); err != nil {
			failures = append(failures, err)
		}
		cancel()
	}
	if len(failures) == 0 || len(failures) < len(others) {
		return nil
	}
	return fmt.Errorf("fetch the checkpoint: %w", errors.Join(failures...))
}

// FetchCheckpoint adopts a server's checkpoint, with any key lists that it needs.
// Each server is asked for one at a time, and a download goes on from where any other was cut.
func (b *Board) FetchCheckpoint(ctx context.Context, source *wire.Client) error {
	partial, end, err := b.downloads.begin(ctx, source.String())
	if err != nil {
		return err
	}
	defer func() { end(partial) }()
	for {
		held := b.State()
		base := held.Checkpoint
		if base.Position().KeySeq < held.Chain.Seq() { // after a recovery, the changes would be fetched in vain
			base = nil
		}
		c, err := source.ResumeCheckpoint(ctx, held.Chain, base, &partial)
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

// CheckpointCut says how far an unfinished download of a checkpoint has got.
func (b *Board) CheckpointCut() checkpoint.Cut { return b.downloads.cut() }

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
