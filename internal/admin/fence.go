package admin

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/trust"
)

// fenceOldCluster comes before any change. If the leader is one that a recovery
// left behind, and this machine can find that out, it tells the leader, which
// then sends the change on to the recovered origin.
func (a *Admin) fenceOldCluster(ctx context.Context) error {
	ticket, err := control.Begin.Do(ctx, a.origin, control.None{})
	if errors.Is(err, fail.ErrUnavailable) {
		return err
	}
	if a.notedEpoch() > trust.Epoch(ticket.Version) {
		_, err = control.Fence.Do(ctx, a.origin, credential.Recovery(a.repo.Authority))
		return err
	}
	if err := a.origin.RefuseLoneFounder(ticket); err != nil {
		return err
	}
	keyList := a.origin.AskAbout(ctx, ticket.Doubt)
	if keyList == nil { // also after a refusal: an origin that has stopped publishing still takes the admin's changes
		return nil
	}
	_, err = control.Fence.Do(ctx, a.origin, keyList)
	return err
}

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
	chain, _, err := a.readChain(ctx)
	if err != nil {
		return "", err
	}
	return credential.WithRecovery(a.repo.Authority, chain.Note(chain.Seq())), nil
}
