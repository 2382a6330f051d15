package record

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"

	"github.com/klauspost/compress/gzip"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

const (
	// maxLoggedBytes bounds the paths that an act takes through the log, and that then wait in the state.
	maxLoggedBytes = 32 << 10
	// maxPackedBytes is for some 20,000 paths, and a twelfth of the room that the log keeps on a full disk.
	maxPackedBytes = 128 << 10
	// listName is that of the one file in a [state.PathList].
	listName = "paths"
)

// FewPaths returns the paths in which two trees differ, unless they are too many for the log.
func FewPaths(ctx context.Context, nodes manifest.Loader, from, to object.ID) (paths []control.Path, fit bool, _ error) {
	paths, size, err := pathsWithin(diffPaths(ctx, nodes, from, to), maxLoggedBytes)
	if err != nil || size > maxLoggedBytes {
		return nil, false, err
	}
	return paths, true, nil
}

// WriteList makes the [state.PathList] of any number, and returns its tree.
func WriteList(ctx context.Context, nodes manifest.Loader, from, to object.ID, put func(object.Object) error) (object.ID, error) {
	return writeList(ctx, nodes, changedPaths(manifest.ParallelDiff(ctx, nodes, from, to)), put)
}

// AmendList is WriteList, given the list of how from differs from a tree that is much like to. It compares only those two.
func AmendList(ctx context.Context, s *store.Store, list, from, like, to object.ID, put func(object.Object) error) (object.ID, error) {
	listed := pathsAt(readLines(func(w io.Writer) error { return copyFile(ctx, w, s, list, listName) }), 0)
	return writeList(ctx, s.Nodes(), amended(ctx, listed, manifest.Tree{Nodes: s.Nodes(), Root: from}, manifest.Diff(ctx, s.Nodes(), like, to)), put)
}

// amended merges later changes into the paths that differed from a tree, less those that the changes take back.
func amended(ctx context.Context, listed iter.Seq2[control.Path, error], from manifest.Tree, later iter.Seq2[manifest.Change, error]) iter.Seq2[control.Path, error] {
	return func(yield func(control.Path, error) bool) {
		next, stop := iter.Pull2(listed)
		defer stop()
		path, listErr, more := next()
		for change, err := range later {
			for ; more && (listErr != nil || manifest.ComparePaths(string(path), change.Path) <= 0); path, listErr, more = next() {
				if (listErr != nil || string(path) != change.Path) && !yield(path, listErr) {
					return
				}
			}
			was, findErr := from.Find(ctx, change.Path)
			if err = cmp.Or(err, findErr); (err != nil || !was.Same(change.New)) && !yield(control.Path(change.Path), err) {
				return
			}
		}
		for more && yield(path, listErr) {
			path, listErr, more = next()
		}
	}
}

func writeList(ctx context.Context, nodes manifest.Loader, paths iter.Seq2[control.Path, error], put func(object.Object) error) (object.ID, error) {
	file, err := buildFile(put, func(w *bufio.Writer) error { return writePaths(w, paths) })
	if err != nil {
		return object.ID{}, err
	}
	return extend(ctx, manifest.Tree{Nodes: nodes}, []manifest.Change{{Path: listName, New: file}}, put)
}

// PackList returns [state.PathList.Packed], unless even that is too long for the log.
func PackList(ctx context.Context, nodes manifest.Loader, from, to object.ID) (packed []byte, fit bool, _ error) {
	var out bytes.Buffer
	packer := gzip.NewWriter(&out)
	w := bufio.NewWriter(packer)
	err := writePaths(w, func(yield func(control.Path, error) bool) {
		for path, err := range diffPaths(ctx, nodes, from, to) {
			if out.Len() > maxPackedBytes || !yield(path, err) {
				return
			}
		}
	})
	if err := cmp.Or(err, w.Flush(), packer.Close()); err != nil || out.Len() > maxPackedBytes {
		return nil, false, err
	}
	return out.Bytes(), true, nil
}

func unpack(w io.Writer, packed []byte) error {
	list, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		_, err = io.Copy(w, list)
	}
	return err
}

func writePaths(w *bufio.Writer, paths iter.Seq2[control.Path, error]) error {
	for path, err := range paths {
		if err != nil {
			return err
		}
		text, _ := path.MarshalText() // never fails
		if _, err := fmt.Fprintf(w, " %s\n", text); err != nil {
			return err
		}
	}
	return nil
}

func diffPaths(ctx context.Context, nodes manifest.Loader, from, to object.ID) iter.Seq2[control.Path, error] {
	return changedPaths(manifest.Diff(ctx, nodes, from, to))
}

func changedPaths(changes iter.Seq2[manifest.Change, error]) iter.Seq2[control.Path, error] {
	return func(yield func(control.Path, error) bool) {
		for change, err := range changes {
			if !yield(control.Path(change.Path), err) {
				return
			}
		}
	}
}

// pathsOf yields the paths of a pending act. It compares the act's trees, in nodes, only if it has no sound list.
func pathsOf(ctx context.Context, s *store.Store, nodes manifest.Loader, record state.Record, entry state.Entry) iter.Seq2[control.Path, error] {
	return func(yield func(control.Path, error) bool) {
		for _, path := range entry.Paths {
			if !yield(path, nil) {
				return
			}
		}
		list := record.ListOf(entry)
		copyList := func(w io.Writer) error {
			if len(list.Packed) > 0 {
				return unpack(w, list.Packed)
			}
			return copyFile(ctx, w, s, list.Tree, listName)
		}
		if (list.Tree.IsZero() && len(list.Packed) == 0) || copyList(io.Discard) != nil {
			diffPaths(ctx, nodes, entry.From, entry.To)(yield)
			return
		}
		pathsAt(readLines(copyList), 0)(yield)
	}
}
