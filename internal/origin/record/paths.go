package record

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"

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

// manyPaths is more than any act has that makes no version.
const manyPaths = 1 << 16

// EachChange visits a path once for each version, up to through, that is known to have changed it.
func EachChange(ctx context.Context, s *store.Store, record state.Record, through uint64, visit func(path string)) error {
	var held []control.Path // an act's paths come before it
	flush := func() {
		for _, path := range held {
			visit(string(path))
		}
	}
	for l, err := range readLines(func(w io.Writer) error { return WriteAll(ctx, w, s, record) }) {
		switch {
		case err != nil:
			return err
		case l.act == nil && len(held) < manyPaths:
			held = append(held, l.path)
		case l.act == nil:
			flush()
			held = append(held[:0], l.path)
		case l.act.Version > through:
			return nil
		default:
			if l.act.Version > 0 {
				flush()
			}
			held = held[:0]
		}
	}
	return nil
}

// WriteAll writes the whole record as one segment.
func WriteAll(ctx context.Context, w io.Writer, s *store.Store, record state.Record) error {
	for number := range record.Segments + 1 {
		if err := segment(ctx, s, record, number+1)(w); err != nil {
			return err
		}
	}
	return nil
}

// ListChanges compares the trees of pending versions, as far as their paths fit in room bytes. It leaves out those that have gone.
func ListChanges(ctx context.Context, nodes manifest.Loader, pending []state.Entry, room int) (lists []state.Changed, _ error) {
	for _, entry := range pending {
		if entry.Version == 0 || entry.From == entry.To {
			continue
		}
		paths, size, err := pathsWithin(diffPaths(ctx, nodes, entry.From, entry.To), room)
		switch {
		case errors.Is(err, fail.ErrNotFound):
		case err != nil:
			return nil, err
		case size <= room:
			room -= size
			lists = append(lists, state.Changed{Version: entry.Version, Paths: slices.Concat(entry.Paths, paths)})
		}
	}
	return lists, nil
}

// pathsWithin stops once the size is above room.
func pathsWithin(all iter.Seq2[control.Path, error], room int) (paths []control.Path, size int, _ error) {
	for path, err := range all {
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
