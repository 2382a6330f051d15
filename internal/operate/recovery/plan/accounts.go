package plan

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// openAccounts completes the accounts now that the key lists are known, and puts the newest first.
func (d *decision) openAccounts() error {
	all := slices.Clone(d.Accounts)
	for _, note := range d.Orders {
		if account, err := OpenOrders(d.chain, note.Note); err == nil {
			account.OnlyProvesLoss = note.OnlyProvesLoss
			all = append(all, account)
		}
	}
	for _, root := range d.signed {
		if names, found := root.Names(); found {
			all = append(all, d.accountOfNames(root, names))
		}
	}
	newestKey := d.log.KeySeq
	for _, account := range all {
		if account.Seq > 0 {
			newestKey = max(newestKey, account.KeySeq)
		}
	}
	superseded := func(a Account) bool { return a.OnlyProvesLoss && a.KeySeq < newestKey }
	d.Accounts = slices.DeleteFunc(slices.Clone(all), superseded)
	d.Accounts = append(d.Accounts, d.lateNews(slices.DeleteFunc(all, func(a Account) bool { return !superseded(a) }))...)
	slices.SortStableFunc(d.Accounts, newestAccountFirst)
	return nil
}

// lateNews returns the revocations and takedowns that the origin would still have taken from
// checkpoints of before its last recovery. They count like the admin's notes.
func (d *decision) lateNews(displaced []Account) (news []Account) {
	if d.Stolen || len(d.DropOrders) > 0 {
		return nil
	}
	var recoveries []checkpoint.Recovery
	ordered := map[object.ID]bool{}
	for _, a := range append([]Account{d.log.Account}, d.Accounts...) {
		if d.keyIsSound(a) {
			recoveries = append(recoveries, a.Recoveries...)
		}
		for _, order := range a.orders() {
			ordered[order.File] = true
		}
	}
	first := d.firstHeeded(recoveries)
	for _, a := range displaced {
		if a.Seq == 0 || a.KeySeq < first {
			continue
		}
		var late Account
		late.Takedowns.Orders = slices.DeleteFunc(slices.Clone(a.orders()), func(o trust.Order) bool { return o.Lifted || ordered[o.File] })
		late.Grants = slices.DeleteFunc(slices.Clone(a.Grants), func(g checkpoint.Grant) bool { return !g.State.HasEnded() })
		news = append(news, late)
	}
	return news
}

// signerOf returns the key list that added the key of a verified root.
func (d *decision) signerOf(root trust.SignedRoot) uint64 {
	return uint64(1 + slices.IndexFunc(d.chain.Latest().Keys, func(k trust.OnlineKey) bool { return k.First <= root.Version && root.Version <= k.Last }))
}

// OpenOrders verifies a note of takedowns, whose key may have retired.
func OpenOrders(chain *trust.Chain, note []byte) (account Account, _ error) {
	claimed, err := trust.ParseTakedowns(note)
	if err != nil {
		return account, err
	}
	account.KeySeq = claimed.Serial >> 32 // see [trust.TakedownSerial]
	if account.KeySeq == 0 || account.KeySeq > chain.Seq() {
		return account, fmt.Errorf("takedowns under key list %d: %w", account.KeySeq, trust.ErrUnknownKey)
	}
	account.Takedowns, err = chain.Through(account.KeySeq).OpenTakedowns(note)
	return account, err
}
