package serve

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// A TagKeeper is a [Node] that may hold tagged versions beyond their retention.
type TagKeeper interface {
	// OnlyTagged reports whether a version would be gone but for a tag.
	OnlyTagged(version uint64) bool
}

// onlyTagged keeps a version from unpinned URLs, which would otherwise give a deleted file for years.
func (s *Server) onlyTagged(version uint64) bool {
	node, ok := s.Node.(TagKeeper)
	return ok && node.OnlyTagged(version)
}

// acquireInPath is acquireNamed for a number or a tag.
func (s *Server) acquireInPath(ctx context.Context, name string) (root trust.SignedRoot, release func(), err error) {
	if _, err := strconv.ParseUint(name, 10, 64); err == nil || checkpoint.CheckTagName(name) != nil {
		return s.acquireNamed(ctx, name)
	}
	tag, _, err := s.findTag(ctx, name)
	if err != nil {
		return root, nil, err
	}
	if tag.Deleted {
		return root, nil, refusal{http.StatusGone, fmt.Sprintf("the tag %s, of version %d, has been deleted", name, tag.Number)}
	}
	if err := s.fetchVersion(ctx, tag.Number); err != nil {
		return root, nil, err
	}
	if root, release, err = s.acquire(tag.Number); err != nil {
		return root, nil, err
	}
	if root.ID() != tag.Root {
		release()
		return trust.SignedRoot{}, nil, refusal{http.StatusConflict, fmt.Sprintf("this server's version %d is not the one that was tagged; another may have it", tag.Number)}
	}
	s.Node.Hold(tag.Number)
	return root, release, nil
}

// findTag returns a tag, and the checkpoint that has it. Only a quorum of the origin can say that there is none.
func (s *Server) findTag(ctx context.Context, name string) (checkpoint.Tag, *checkpoint.Checkpoint, error) {
	if err := s.Node.Ready(); err != nil {
		return checkpoint.Tag{}, nil, unavailable{err}
	}
	signed := s.soundCheckpoint()
	if tag, known := signed.Tag(name); known {
		return tag, signed, nil
	}
	if _, err := s.Node.Latest(ctx, true); err != nil {
		if s.Node.Status().Role == "origin" {
			return checkpoint.Tag{}, nil, unavailable{err}
		}
		return checkpoint.Tag{}, nil, refusal{http.StatusConflict, fmt.Sprintf("this server knows no tag %.80q; another may", name)}
	}
	signed = s.soundCheckpoint()
	if tag, known := signed.Tag(name); known {
		return tag, signed, nil
	}
	return checkpoint.Tag{}, nil, refusal{http.StatusNotFound, fmt.Sprintf("there is no tag %.80q", name)}
}

// soundCheckpoint returns the server's, unless its key has retired, as a stolen one would have.
func (s *Server) soundCheckpoint() *checkpoint.Checkpoint {
	state := s.Board.State()
	if state.Checkpoint.Position().KeySeq < state.Chain.Seq() {
		return nil
	}
	return state.Checkpoint
}

func (s *Server) tagProof(w *reply, r *http.Request, name string) error {
	_, signed, err := s.findTag(r.Context(), name)
	if err != nil {
		return err
	}
	return w.send(octetStream, signed.ProveTag(name))
}

func (s *Server) gaps(w *reply, r *http.Request, _ string) error {
	return s.sendJSON(w, r, wire.GapsIn(s.Store.VersionNumbers()))
}
