package testrepo

import "github.com/harborline/slipway/internal/format/checkpoint"

// ShowImmutable shows at the origin a first checkpoint, for the head, with a write-once pattern.
func (r *Repo) ShowImmutable(pattern string) {
	draft := (*checkpoint.Checkpoint)(nil).Next()
	draft.Add(checkpoint.Contents{
		Versions: []checkpoint.Version{{Number: r.Head.Version, Root: r.Head.ID()}},
		Paths:    checkpoint.PathRules{Immutable: []checkpoint.Immutable{{Pattern: pattern, Since: r.Head.Version}}},
	})
	check(r.Origin.board.AdoptCheckpoint(Must(draft.Sign(r.Origin.board.Chain(), r.Signer))))
}
