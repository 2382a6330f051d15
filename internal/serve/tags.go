package serve

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// A TagKeeper is a [Node] that may hold tagged versions beyond their retention.
type TagKeeper interface {
	// OnlyTagged reports whether a version would be gone but for a tag.
	OnlyTagged(version uint64) bool
}

// onlyTagged keeps a version from unpinned URLs, which would otherwise give a deleted file for years.
func (v *versionGate) onlyTagged(version uint64) bool {
	node, ok := v.node.(TagKeeper)
	return ok && node.OnlyTagged(version)
}

// acquireInPath is acquireNamed for a number or a tag.
func (v *versionGate) acquireInPath(ctx context.Context, name string) (root trust.SignedRoot, release func(), err error) {
	if _, err := strconv.ParseUint(name, 10, 64); err == nil || checkpoint.CheckTagName(name) != nil {
		return v.acquireNamed(ctx, name)
	}
	tag, _, err := v.findTag(ctx, name)
	if err != nil {
		return root, nil, err
	}
	if tag.Deleted {
		return root, nil, refusal{http.StatusGone, fmt.Sprintf("the tag %s, of version %d, has been deleted", name, tag.Number)}
	}
	if err := v.fetchVersion(ctx, tag.Number); err != nil {
		return root, nil, err
	}
	if root, release, err = v.acquire(tag.Number); err != nil {
		return root, nil, err
	}
	if root.ID() != tag.Root {
		release()
		return trust.SignedRoot{}, nil, refusal{http.StatusConflict, fmt.Sprintf("this server's version %d is not the one that was tagged; another may have it", tag.Number)}
	}
	v.node.Hold(tag.Number)
	return root, release, nil
}

// findTag returns a tag, and the checkpoint that has it. Only a quorum of the origin can say that there is none.
func (v *versionGate) findTag(ctx context.Context, name string) (checkpoint.Tag, *checkpoint.Checkpoint, error) {
	if err := v.node.Ready(); err != nil {
		return checkpoint.Tag{}, nil, unavailable{err}
	}
	signed, err := v.checkpointFor(ctx, name)
	if err != nil {
		return checkpoint.Tag{}, nil, err
	}
	if tag, known := signed.Tag(name); known {
		return tag, signed, nil
	}
	if _, err := v.node.Latest(ctx, true); err != nil {
		if v.node.Status().Role == "origin" {
			return checkpoint.Tag{}, nil, unavailable{err}
		}
		return checkpoint.Tag{}, nil, refusal{http.StatusConflict, fmt.Sprintf("this server knows no tag %.80q; another may", name)}
	}
	if signed, err = v.checkpointFor(ctx, name); err != nil {
		return checkpoint.Tag{}, nil, err
	}
	if tag, known := signed.Tag(name); known {
		return tag, signed, nil
	}
	return checkpoint.Tag{}, nil, refusal{http.StatusNotFound, fmt.Sprintf("there is no tag %.80q", name)}
}

// tagSaveWait is how long a request waits for a mirror's disk to take a new tag.
const tagSaveWait = 5 * time.Second

// checkpointFor returns the checkpoint by which to answer for a name. A mirror first waits until what that says of
// the name is on its disk, or a restart would take the answer back. Other servers can ask again after a restart.
func (v *versionGate) checkpointFor(ctx context.Context, name string) (*checkpoint.Checkpoint, error) {
	lasts := func(state *bulletin.State) bool {
		tag, known := soundCheckpoint(state).Tag(name)
		return !known || state.HasSaved(tag)
	}
	if state := v.board.State(); lasts(state) || v.node.Status().Role != "mirror" {
		return soundCheckpoint(state), nil
	}
	ctx, cancel := context.WithTimeout(ctx, tagSaveWait)
	defer cancel()
	state, err := v.board.Wait(ctx, lasts)
	if err != nil {
		return nil, unavailable{fmt.Errorf("this server has yet to save the tag %s; another may have it", name)}
	}
	return soundCheckpoint(state), nil
}

// soundCheckpoint returns the server's, unless its key has retired, as a stolen one would have.
func soundCheckpoint(state *bulletin.State) *checkpoint.Checkpoint {
	if state.Checkpoint.Position().KeySeq < state.Chain.Seq() {
		return nil
	}
	return state.Checkpoint
}
