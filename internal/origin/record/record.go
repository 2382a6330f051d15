// Package record reads and writes the origin's permanent record.
//
// The record is a tree of ordinary objects beside the versions, so it is copied,
// checked and repaired as they are. Each of its files is a segment: some acts,
// oldest first. An act is a line of JSON, after a line for each of its paths. That
// is a space and the path, percent-encoded.
package record

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
)

const (
	// shownPaths is how many of an act's paths a search returns.
	shownPaths = 20
	// A page ends after the segment that brings it to pageActs acts or pageBytes read.
	pageActs  = 500
	pageBytes = 32 << 20
	// maxLine is far above an act's JSON.
	maxLine = 1 << 20
	// stamp is on every entry of the tree. It is later than any takedown's.
	stamp = 1 << 40
)

func segmentName(number uint64) string { return fmt.Sprintf("%012d", number) }

// Append stores the record's tree with one more segment, which holds the entries.
// The caller holds a lease.
func Append(ctx context.Context, s *store.Store, to state.Record, entries []state.Entry) (object.ID, error) {
	var compressor object.Compressor
	put := func(o object.Object) error { return s.Put(compressor.Compress(o)) }
	// These versions' nodes are read once. In the store's cache they would stay until it was full.
	oldNodes := manifest.NewCache(s, 1<<20)
	segment := pipe(func(w io.Writer) error { return write(ctx, w, oldNodes, entries) })
	defer segment.Close()
	file, err := manifest.BuildFile(segment, put)
	if err != nil {
		return object.ID{}, err
	}
	add := func(yield func(manifest.Change, error) bool) {
		yield(manifest.Change{Path: segmentName(to.Segments + 1), New: file}, nil)
	}
	result, err := manifest.Tree{Nodes: s.Nodes(), Root: to.Tree}.Apply(ctx, add, manifest.ApplyOptions{Stamp: stamp, Put: put})
	return result.Root.Tree, err
}

// pipe returns what produce writes. It must be closed.
func pipe(produce func(io.Writer) error) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(produce(writer)) }()
	return reader
}

func write(ctx context.Context, w io.Writer, nodes manifest.Loader, entries []state.Entry) error {
	out := bufio.NewWriterSize(w, 64<<10)
	for _, entry := range entries {
		act := entry.Act
		act.Paths = nil
		for path, err := range pathsOf(ctx, nodes, entry) {
			if errors.Is(err, fail.ErrNotFound) {
				act.PathsUnknown = true
				break
			}
			if err != nil {
				return err
			}
			text, _ := path.MarshalText() // never fails
			if _, err := fmt.Fprintf(out, " %s\n", text); err != nil {
				return err
			}
		}
		if err := json.NewEncoder(out).Encode(act); err != nil {
			return err
		}
	}
	return out.Flush()
}

func pathsOf(ctx context.Context, nodes manifest.Loader, entry state.Entry) iter.Seq2[control.Path, error] {
	return func(yield func(control.Path, error) bool) {
		for _, path := range entry.Paths {
			if !yield(path, nil) {
				return
			}
		}
		for change, err := range manifest.Diff(ctx, nodes, entry.From, entry.To) {
			if !yield(control.Path(change.Path), err) {
				return
			}
		}
	}
}

// Search returns a page of acts. The pending ones, which the first page begins
// with, are read as the segment that they will become.
func Search(ctx context.Context, s *store.Store, record state.Record, q control.RecordQuery) (page control.RecordPage, err error) {
	page.Next = min(q.Next, record.Segments)
	if q.Next == 0 {
		page.Next = record.Segments
		page.Acts, err = searchSegment(q, func(w io.Writer) error { return write(ctx, w, s.Nodes(), record.Pending) })
		if err != nil {
			return page, err
		}
	}
	tree := manifest.Tree{Nodes: s.Nodes(), Root: record.Tree}
	for read := uint64(0); page.Next > 0 && len(page.Acts) < pageActs && read < pageBytes; page.Next-- {
		file, err := tree.Lookup(ctx, segmentName(page.Next))
		if err != nil {
			return page, err
		}
		acts, err := searchSegment(q, func(w io.Writer) error { return copyFile(ctx, w, s, file) })
		if err != nil {
			return page, fmt.Errorf("segment %d of the record: %w", page.Next, err)
		}
		page.Acts = append(page.Acts, acts...)
		read += file.Size
	}
	return page, nil
}

func copyFile(ctx context.Context, w io.Writer, s *store.Store, file manifest.Entry) error {
	for chunk, err := range manifest.Chunks(ctx, s.Nodes(), file, 0) {
		if err != nil {
			return err
		}
		data, err := manifest.ReadChunk(ctx, s, chunk)
		if err != nil {
			return err
		}
		if _, err := w.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// searchSegment returns the matching acts of the segment that produce writes, newest first.
func searchSegment(q control.RecordQuery, produce func(io.Writer) error) (acts []control.Act, err error) {
	segment := pipe(produce)
	defer segment.Close()
	lines := bufio.NewScanner(segment)
	lines.Buffer(nil, maxLine)
	var act control.Act
	for lines.Scan() {
		if text, isPath := bytes.CutPrefix(lines.Bytes(), []byte(" ")); isPath {
			if err := notePath(&act, q, text); err != nil {
				return nil, err
			}
			continue
		}
		if err := json.Unmarshal(lines.Bytes(), &act); err != nil {
			return nil, err
		}
		if matches(act, q) {
			acts = append(acts, act)
		}
		act = control.Act{}
	}
	slices.Reverse(acts)
	return acts, lines.Err()
}

func notePath(act *control.Act, q control.RecordQuery, text []byte) error {
	var path control.Path
	if err := path.UnmarshalText(text); err != nil {
		return err
	}
	if !manifest.Within(string(path), string(q.Path)) {
		return nil
	}
	act.PathCount++
	if len(act.Paths) < shownPaths {
		act.Paths = append(act.Paths, path)
	}
	return nil
}

// matches keeps an act whose paths are unknown, since it may be the one that is sought.
func matches(act control.Act, q control.RecordQuery) bool {
	if q.Path != "" && act.PathCount == 0 && !act.PathsUnknown {
		return false
	}
	switch {
	case q.Name == "" || act.By == q.Name:
		return true
	case act.Action == control.Granted:
		return strings.HasSuffix(act.Subject, " "+q.Name)
	}
	return act.Action == control.Revoked && act.Subject == q.Name
}
