package plan

import (
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

// This file is only for what earlier releases have stored.

// accountOfNames reads the ids that release 0.5.0 stored with each root.
func (d *decision) accountOfNames(root trust.SignedRoot, names trust.Names) (account Account) {
	account.KeySeq = d.signerOf(root)
	account.Versions = []version{versionOf(root)}
	account.IDsFrom = names.From
	for _, named := range names.Landed {
		account.IDs = append(account.IDs, checkpoint.ID{Name: named.Digest, Version: named.Version, Made: named.Made})
	}
	return account
}
