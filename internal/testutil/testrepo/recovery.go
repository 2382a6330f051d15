package testrepo

import (
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

// GiveUpAfter shows at the origin the key list of a recovery that has kept no version after last.
// Nothing can be published afterwards.
func (r *Repo) GiveUpAfter(last uint64) {
	r.keys = r.keys.Recover(NewSigner().Public(), last)
	check(r.Origin.board.PostKeyList(Must(r.rootKey.SignKeyList(r.keys))))
}

// Recover begins the next epoch with an earlier version's tree, and shows its checkpoint at the origin.
func (r *Repo) Recover(kept trust.SignedRoot) trust.SignedRoot {
	r.Signer = NewSigner()
	r.keys = r.keys.Recover(r.Signer.Public(), kept.Version)
	r.keyNotes = append(r.keyNotes, Must(r.rootKey.SignKeyList(r.keys)))
	epoch := trust.Epoch(r.Head.Version) + 1
	kept.Version, kept.Stamp = epoch*trust.EpochSize, r.Head.Stamp
	r.Head = kept
	first := r.Publish(nil)
	draft := (*checkpoint.Checkpoint)(nil).Next()
	draft.Add(checkpoint.Contents{
		Versions:   []checkpoint.Version{{Number: first.Version, Root: first.ID()}},
		Recoveries: []checkpoint.Recovery{{Epoch: epoch, Stamp: first.Stamp}},
	})
	check(r.Origin.board.AdoptCheckpoint(Must(draft.Sign(r.Origin.board.Chain(), r.Signer))))
	return first
}
