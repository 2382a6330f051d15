package admin

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// notedEpoch returns how many recoveries repo.toml can prove.
func (a *Admin) notedEpoch() uint64 {
	chain, err := a.repo.Chain()
	if err != nil {
		return 0
	}
	list, err := chain.OpenKeyList(credential.Recovery(a.repo.Authority))
	if err != nil {
		return 0
	}
	return list.Epoch()
}

// withLatestRecovery returns repo.toml's authority, with proof of the origin's latest recovery.
// That stops every node which was left behind, even one that the recovered disk never knew.
// It comes from the running origin, since until then a recovery may still be abandoned.
func (a *Admin) withLatestRecovery(ctx context.Context) (string, error) {
	ticket, err := control.Begin.Do(ctx, a.origin, control.None{})
	if errors.Is(err, fail.ErrUnavailable) {
		return "", err
	}
	if trust.Epoch(ticket.Version) <= a.notedEpoch() {
		return a.repo.Authority, nil
	}
	chain, _, err := a.readChain(ctx, 0)
	if err != nil {
		return "", err
	}
	return credential.WithRecovery(a.repo.Authority, chain.Note(chain.Seq())), nil
}
