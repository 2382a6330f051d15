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

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

const (
	// shownPaths is how many of an act's paths a search returns.
	shownPaths = 20
	// A page ends after the segment that brings it to pageActs acts or pageBytes read.
	pageActs  = 500
	pageBytes = 32 << 20
	// It ends within a segment, if need be, to keep its JSON below replyBytes.
	replyBytes = 8 << 20
	// maxLine is far above an act's JSON.
	maxLine = 1 << 20
	// stamp is on every entry of the tree.
	stamp = takedown.Exempt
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

// A cursor is the place in the record before which a page begins: the end of a
// segment or, if acts is not 0, the end of its first so many acts.
type cursor struct{ segment, acts uint64 }

// segmentBits are those of [control.RecordPage.Next] that hold the segment.
const segmentBits = 32

func parseCursor(next uint64) cursor { return cursor{next & (1<<segmentBits - 1), next >> segmentBits} }

func (c cursor) encode() uint64 { return c.acts<<segmentBits | c.segment }

// Search returns a page of acts. The pending ones, which the first page begins
// with, are read as the segment that they will become.
func Search(ctx context.Context, s *store.Store, record state.Record, q control.RecordQuery) (page control.RecordPage, err error) {
	pending := record.Segments + 1
	at := parseCursor(q.Next)
	if at.segment == 0 || at.segment > pending {
		at = cursor{segment: pending}
	}
	tree := manifest.Tree{Nodes: s.Nodes(), Root: record.Tree}
	room := replyBytes
	for read := uint64(0); at.segment > 0 && len(page.Acts) < pageActs && read < pageBytes; {
		produce := func(w io.Writer) error { return write(ctx, w, s.Nodes(), record.Pending) }
		if at.segment < pending {
			file, err := tree.Lookup(ctx, segmentName(at.segment))
			if err != nil {
				return page, err
			}
			produce = func(w io.Writer) error { return copyFile(ctx, w, s, file) }
			read += file.Size
		}
		found, err := searchSegment(q, at.acts, room, produce)
		if err != nil {
			return page, fmt.Errorf("segment %d of the record: %w", at.segment, err)
		}
		if found.scanned < at.acts && at.segment < pending { // they were pending, and went into more than one segment
			at = cursor{at.segment + 1, at.acts - found.scanned}
			continue
		}
		page.Acts = append(page.Acts, found.acts...)
		room = found.room
		if found.leftOut > 0 {
			at.acts = found.leftOut
			break
		}
		at = cursor{segment: at.segment - 1}
	}
	page.Next = at.encode()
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

// findings are what searchSegment found.
type findings struct {
	acts    []control.Act // newest first
	room    int           // what they left of it
	scanned uint64        // acts, matching or not
	leftOut uint64        // how many of the first acts are still to be searched
}

// searchSegment returns the newest matching acts that fit in room, of the segment
// that produce writes. Unless limit is 0, it looks at only the first so many.
func searchSegment(q control.RecordQuery, limit uint64, room int, produce func(io.Writer) error) (findings, error) {
	segment := pipe(produce)
	defer segment.Close()
	lines := bufio.NewScanner(segment)
	lines.Buffer(nil, maxLine)
	type match struct {
		control.Act
		place uint64 // from 1
	}
	var kept []match
	var act control.Act
	found := findings{room: room}
	for (limit == 0 || found.scanned < limit) && lines.Scan() {
		if text, isPath := bytes.CutPrefix(lines.Bytes(), []byte(" ")); isPath {
			if err := notePath(&act, q, text); err != nil {
				return found, err
			}
			continue
		}
		if err := json.Unmarshal(lines.Bytes(), &act); err != nil {
			return found, err
		}
		noteStaged(&act, q)
		found.scanned++
		if matches(act, q) {
			kept = append(kept, match{act, found.scanned})
			found.room -= replySize(act)
		}
		for found.room < 0 {
			found.room += replySize(kept[0].Act)
			found.leftOut = kept[0].place
			kept = kept[1:]
		}
		act = control.Act{}
	}
	for _, m := range slices.Backward(kept) {
		found.acts = append(found.acts, m.Act)
	}
	return found, lines.Err()
}

// replySize is at least the size of an act's JSON, in which one byte can become six.
func replySize(act control.Act) int {
	const fields = 256
	text := len(act.By) + len(act.ID) + len(act.Subject) + len(act.Message)
	for _, path := range act.Paths {
		text += len(path) + 1
	}
	return fields + 6*text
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
	if q.ID != "" && act.ID != q.ID {
		return false
	}
	if q.Path != "" && act.PathCount == 0 && !act.PathsUnknown {
		return false
	}
	switch {
	case q.Name == "" || act.By == q.Name:
		return true
	case act.Action == control.Granted:
		return strings.HasSuffix(act.Subject, " "+q.Name)
	}
	return (act.Action == control.Revoked || act.Action == control.Expired) && act.Subject == q.Name
}
