package record

import (
	"context"
	"errors"
	"io"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// EachPath visits a path once for each act that names it. It reports whether
// those acts begin with the first version, and none has lost its paths.
func EachPath(ctx context.Context, s *store.Store, record state.Record, visit func(path string)) (complete bool, _ error) {
	all := readLines(func(w io.Writer) error { return WriteAll(ctx, w, s, record) })
	for l, err := range all {
		switch {
		case err != nil:
			return false, err
		case l.act == nil:
			visit(string(l.path))
		case l.act.PathsUnknown:
			return false, nil
		case l.act.Version == 1:
			complete = true
		}
	}
	return complete, nil
}

// WriteAll writes the whole record as one segment.
func WriteAll(ctx context.Context, w io.Writer, s *store.Store, record state.Record) error {
	tree := manifest.Tree{Nodes: s.Nodes(), Root: record.Tree}
	for number := range record.Segments {
		file, err := tree.Lookup(ctx, segmentName(number+1))
		if err != nil {
			return err
		}
		if err := copyFile(ctx, w, s, file); err != nil {
			return err
		}
	}
	return write(ctx, w, s.Nodes(), record.Pending)
}

// ListChanges works out the paths of the pending versions, as far as they fit in room bytes with those already listed.
func ListChanges(ctx context.Context, nodes manifest.Loader, pending []state.Entry, room int) (lists []state.Changed, allFit bool, _ error) {
	allFit = true
	for _, entry := range pending {
		if entry.Version == 0 {
			continue
		}
		paths, size, err := pathsWithin(ctx, nodes, entry, room)
		switch {
		case errors.Is(err, fail.ErrNotFound): // they are lost already
		case err != nil:
			return nil, false, err
		case entry.From == entry.To:
			room -= size
		case size > room:
			allFit = false
		default:
			room -= size
			lists = append(lists, state.Changed{Version: entry.Version, Paths: paths})
		}
	}
	return lists, allFit, nil
}

// pathsWithin stops once the size is above room.
func pathsWithin(ctx context.Context, nodes manifest.Loader, entry state.Entry, room int) (paths []control.Path, size int, _ error) {
	for path, err := range pathsOf(ctx, nodes, entry) {
		if err != nil {
			return nil, 0, err
		}
		paths = append(paths, path)
		if size += len(path) + len(`"",`); size > room {
			break
		}
	}
	return paths, size, nil
}
