package origin

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/indexguard"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// newJudge prepares the request for package commit.
func (p *publication) newJudge(base *object.ID) *commit.Commit {
	growth := p.replica.indexes.NewGrowth()
	p.onClose(growth.Release)
	return commit.New(commitStore{p}, commit.Request{
		Request: p.Request, Grant: p.grant, Owner: p.by.OwnersKey(), Growth: growth, Unguarded: control.SmallDeletion, BaseTree: base, Expansion: p.expansion, Staged: p.staged,
		Returned: p.staged != nil && view(p.replica, func(s *state.State) bool { return s.IsReturned(p.FromStage.Name) }),
		Changes:  func(ctx context.Context) changeSeq { return p.changes(ctx) }, // which whileGranted replaces
	})
}

// A commitStore is this node's store, as one publish uses it.
type commitStore struct{ *publication }

func (s commitStore) Nodes() manifest.Loader { return s.replica.store.Nodes() }

func (s commitStore) Indexes() *indexguard.Guard { return s.replica.indexes }

func (s commitStore) Files() commit.Files {
	return filesWithout{filecheck.Uploaded{Store: s.replica.store}, s.unproven}
}

func (s commitStore) NewWriter(ctx context.Context) commit.Writer {
	if s.Stage != "" {
		return previewWriter{s.replica.store.NewWriter(), s.draft.chargeNode}
	}
	return newNodeWriter(ctx, s.replica.store, s.compressors, s.draft.chargeNode)
}

func (s commitStore) Holds(file manifest.Entry) (bool, error) {
	if ref, hasContent := file.Ref(); hasContent && !s.replica.store.IsPublic(ref.ID) {
		return false, nil
	}
	if file.Tree.IsZero() {
		return s.replica.store.Has(file.Sum)
	}
	return s.replica.store.Whole(file.Tree)
}

func (s commitStore) Withdrawn(file manifest.Entry) bool {
	ref, _ := file.Ref()
	if _, ordered := s.replica.takedowns().Latest(file.Sum); ordered && (s.Stage != "" || s.landing != nil) && !s.replica.store.Needed(ref.ID) {
		return true // it may be staged, and have the stamp of a preview in place of its own
	}
	return s.replica.store.Withdrawn(ref)
}

// awaitRepair asks the caller to try again, by when the damage may have been repaired.
func awaitRepair(damage error) error { return commit.Damaged(damage) }
