package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
)

const (
	// checkpointTimeout is for about a megabyte, on a slow link.
	checkpointTimeout = time.Minute
	checkpointsAtOnce = 8
)

// openCheckpoint verifies a whole checkpoint, whose key may have retired.
func openCheckpoint(chain *trust.Chain, data []byte) (plan.Account, error) {
	opened, err := checkpoint.Open(chain, nil, data)
	if err != nil {
		return plan.Account{}, fmt.Errorf("its checkpoint: %w", err)
	}
	return plan.AccountOf(opened)
}

// takeCheckpoints takes a server's checkpoint, and the last that it gave up for one of another history.
func (s *survey) takeCheckpoints(ctx context.Context, server *server, chain *trust.Chain) error {
	account, err := s.download(ctx, server.news.Checkpoint, func(ctx context.Context) (*checkpoint.Checkpoint, error) { return server.Checkpoint(ctx, chain, nil) })
	if err != nil {
		return fmt.Errorf("its checkpoint: %w", err)
	}
	account.OnMirror, account.OnlyProvesLoss = server.address == "", false
	s.addAccount(account)

	note, err := patiently(ctx, server.DisplacedNote)
	if errors.Is(err, fail.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	displaced, err := chain.OpenCheckpoint(note)
	if err != nil {
		return err
	}
	account, err = s.download(ctx, checkpoint.PositionOf(displaced.Checkpoint), func(ctx context.Context) (*checkpoint.Checkpoint, error) { return server.Displaced(ctx, chain) })
	if err != nil {
		return fmt.Errorf("its earlier checkpoint: %w", err)
	}
	account.OnlyProvesLoss = true
	s.addAccount(account)
	return nil
}

// download returns the checkpoint at a position, which hundreds of mirrors may have.
func (s *survey) download(ctx context.Context, at checkpoint.Position, get func(context.Context) (*checkpoint.Checkpoint, error)) (plan.Account, error) {
	s.downloads <- struct{}{}
	defer func() { <-s.downloads }()
	s.mu.Lock()
	account, held := s.accounts[accountID{Position: at}]
	s.mu.Unlock()
	if held {
		return plan.Account{Position: account.Position, Contents: account.Contents}, nil
	}
	whole, err := patientlyWithin(ctx, checkpointTimeout, get)
	if err != nil {
		return plan.Account{}, err
	}
	return plan.AccountOf(whole)
}

// An accountID tells accounts apart, so that hundreds of mirrors' copies count once.
type accountID struct {
	checkpoint.Position
	orders object.ID // only if it is no checkpoint
}

func (s *survey) addAccount(account plan.Account) {
	id := accountID{Position: account.Position}
	if account.Seq == 0 {
		id.orders = object.Sum(account.Takedowns.Note)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if other, held := s.accounts[id]; held {
		account.OnMirror = account.OnMirror || other.OnMirror
		account.OnlyProvesLoss = account.OnlyProvesLoss && other.OnlyProvesLoss
		account.Unmirrored = cmp.Or(account.Unmirrored, other.Unmirrored)
		account.Earlier.Stages.Open = slices.Concat(account.Earlier.Stages.Open, other.Earlier.Stages.Open)
		if own, its := account.Earlier.Record, other.Earlier.Record; its.IsLongerThan(own) {
			account.Earlier.Record = its
		}
	}
	s.accounts[id] = account
}
