package testrepo

import "github.com/harborline/slipway/internal/format/checkpoint"

// ShowImmutable shows at the origin a first checkpoint, for the head, with a write-once pattern.
func (r *Repo) ShowImmutable(pattern string) {
	r.ShowCheckpoint(func(draft *checkpoint.Draft) {
		draft.AddPathRules(checkpoint.PathRules{Immutable: []checkpoint.Immutable{{Pattern: pattern, Since: r.Head.Version}}})
	})
}

// ShowCheckpoint shows at the origin a first checkpoint, for the head, with whatever fill adds.
func (r *Repo) ShowCheckpoint(fill func(*checkpoint.Draft)) *checkpoint.Checkpoint {
	draft := (*checkpoint.Checkpoint)(nil).Next()
	draft.Add(checkpoint.Contents{Versions: []checkpoint.Version{{Number: r.Head.Version, Root: r.Head.ID()}}})
	fill(draft)
	signed := Must(draft.Sign(r.Origin.board.Chain(), r.Signer))
	check(r.Origin.board.AdoptCheckpoint(signed))
	return signed
}
