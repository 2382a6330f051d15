package session

import (
	"context"
	"iter"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// An ObjectSource calls each once for every object, when it has been verified.
type ObjectSource func(ctx context.Context, ids []object.ID, each func(object.Object) error) error

// staged is where a session on a stage gets its objects, in place of any public server.
type staged struct {
	folders map[object.ID]object.Object // about 100 bytes for each file
	content ObjectSource
}

// OpenStaged returns a session on just the files that some changes bring, all with one stamp.
// It is of no version: nothing is signed, and it leaves the floor and the disk cache alone.
func (r *Reader) OpenStaged(ctx context.Context, changes iter.Seq2[manifest.Change, error], stamp int64, content ObjectSource) (*Session, error) {
	source := &staged{folders: map[object.ID]object.Object{}, content: content}
	made, err := manifest.Tree{}.Apply(ctx, changes, manifest.ApplyOptions{Stamp: stamp, Overwrite: true, Put: func(node object.Object) error {
		source.folders[node.ID] = node
		return nil
	}})
	if err != nil {
		return nil, err
	}
	s := &Session{reader: r, servers: r.known(), memory: newMemory(), staged: source}
	s.root.Root = trust.Root{Tree: made.Root.Tree, Size: made.Root.Size, Count: made.Root.Count, Stamp: stamp}
	s.hold.session = s
	s.hold.timer = time.NewTimer(0) // a stage doesn't expire, so nothing waits for this
	s.cached.Store(cacheAllowance)
	return s, nil
}

func (s *staged) fetch(ctx context.Context, items []fetch.Item, each func(object.Object) error) error {
	var remote []object.ID
	for _, item := range items {
		if folder, made := s.folders[item.ID]; !made {
			remote = append(remote, item.ID)
		} else if err := each(folder); err != nil {
			return err
		}
	}
	return s.content(ctx, remote, each)
}
