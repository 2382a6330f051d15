package recovery

import (
	"context"
	"fmt"

	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// A Source is a store of evidence and objects other than a server, such as a backup.
// A recovery fails if it can't read one that it was given.
type Source interface {
	fetch.Source
	Holdings(context.Context) (Holdings, error)
}

// Holdings are a source's signed notes, as it stored them. The recovery verifies them.
type Holdings struct {
	KeyLists [][]byte // in order
	Roots    [][]byte
	// Rootless are the versions that it should have roots of too.
	Rootless []uint64
	// Checkpoint is whole, as from Checkpoint.Encode(0). Mirrors is the signed list, and may be empty.
	Checkpoint, Mirrors []byte
	// Unmirrored is as of that checkpoint, or nil.
	Unmirrored *state.Unmirrored
	// Earlier has its last copies of those parts of Unmirrored whose trees it lacks.
	Earlier state.Unmirrored
	Fleet   fleet.Records
}

// read adds what a source holds.
func (s *survey) read(ctx context.Context, source Source) error {
	held, err := source.Holdings(ctx)
	if err != nil {
		return err
	}
	if s.chain, err = state.Extend(s.chain, held.KeyLists); err != nil {
		return fmt.Errorf("its key lists: %w", err)
	}
	for _, note := range held.Roots {
		if err := s.addRoot(s.chain, note); err != nil {
			return err
		}
	}
	account, err := openCheckpoint(s.chain, held.Checkpoint)
	if err != nil {
		return err
	}
	account.Unmirrored, account.Earlier = held.Unmirrored, held.Earlier
	s.rootless = append(s.rootless, held.Rootless...)
	s.fleet.Merge(held.Fleet)
	s.addAccount(account)
	// A list that a retired key has signed is done without.
	if list, err := s.chain.Through(uint64(len(held.KeyLists))).OpenMirrors(held.Mirrors); err == nil {
		s.addListed(list)
	}
	return nil
}
