// Package record reads and writes the origin's audit log.
//
// The record is a tree of ordinary objects beside the versions, so it is copied,
// checked and repaired as they are. Each of its files is a segment: some acts,
// oldest first. An act is a line of JSON, after a line for each of its paths. That
// is a space and the path, percent-encoded. Its one folder is the index of old ids.
//
// A tree that has lost an object can't be added to. It is then kept as a closed volume, and the record goes on in another.
package record

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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

// IsDamage reports whether an error means that the store has lost an object, for now or for good.
func IsDamage(err error) bool {
	_, missing := errors.AsType[*store.MissingError](err)
	return missing || errors.Is(err, fail.ErrCorrupt) || errors.Is(err, fail.ErrNotFound)
}

// Append stores the record's tree with one more segment, which holds some of its pending entries, and with more ids.
// The caller holds a lease.
func Append(ctx context.Context, s *store.Store, to state.Record, entries []state.Entry, ids []state.OldID) (object.ID, error) {
	var compressor object.Compressor
	put := func(o object.Object) error { return s.Put(compressor.Compress(o)) }
	// These versions' nodes are read once. In the store's cache they would stay until it was full.
	oldNodes := manifest.NewCache(s, 1<<20)
	to.Pending = entries
	file, err := buildFile(put, func(w *bufio.Writer) error { return writePending(ctx, w, s, oldNodes, to) })
	if err != nil {
		return object.ID{}, err
	}
	changes := append([]manifest.Change{{Path: segmentName(to.Segments + 1), New: file}}, idChanges(ids)...)
	return extend(ctx, manifest.Tree{Nodes: oldNodes, Root: to.Tree}, changes, put)
}

// buildFile stores what produce writes.
func buildFile(put func(object.Object) error, produce func(*bufio.Writer) error) (manifest.Entry, error) {
	content := pipe(buffered(produce))
	defer content.Close()
	return manifest.BuildFile(content, put)
}

func extend(ctx context.Context, tree manifest.Tree, changes []manifest.Change, put func(object.Object) error) (object.ID, error) {
	each := func(yield func(manifest.Change, error) bool) {
		for _, change := range changes {
			if !yield(change, nil) {
				return
			}
		}
	}
	result, err := tree.Apply(ctx, each, manifest.ApplyOptions{Stamp: stamp, Overwrite: true, Put: put})
	return result.Root.Tree, err
}

func buffered(produce func(*bufio.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		out := bufio.NewWriterSize(w, 64<<10)
		if err := produce(out); err != nil {
			return err
		}
		return out.Flush()
	}
}

// pipe returns what produce writes. It must be closed.
func pipe(produce func(io.Writer) error) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(produce(writer)) }()
	return reader
}

// writePending writes the pending acts as the segment that they will become.
func writePending(ctx context.Context, w *bufio.Writer, s *store.Store, nodes manifest.Loader, record state.Record) error {
	for _, entry := range record.Pending {
		act := entry.Act
		act.Paths = nil
		err := writePaths(w, pathsOf(ctx, s, nodes, record, entry))
		if errors.Is(err, fail.ErrNotFound) {
			act.PathsUnknown = true
		} else if err != nil {
			return err
		}
		if err := json.NewEncoder(w).Encode(act); err != nil {
			return err
		}
	}
	return nil
}

// lostActs stands for a segment that a closed volume has lost.
var lostActs = control.Act{By: "unknown", Action: control.ActsLost, Subject: "the record is damaged here", PathsUnknown: true}

// segment returns what writes a segment. The one after the last has the pending acts.
func segment(ctx context.Context, s *store.Store, record state.Record, number uint64) func(io.Writer) error {
	if number > record.Segments {
		return buffered(func(w *bufio.Writer) error { return writePending(ctx, w, s, s.Nodes(), record) })
	}
	closed := slices.IndexFunc(record.Closed, func(v state.Volume) bool { return number <= v.Last })
	if closed < 0 {
		return func(w io.Writer) error { return copyFile(ctx, w, s, record.Tree, segmentName(number)) }
	}
	return func(w io.Writer) error {
		tree := record.Closed[closed].Tree
		if IsDamage(copyFile(ctx, io.Discard, s, tree, segmentName(number))) {
			return json.NewEncoder(w).Encode(lostActs)
		}
		return copyFile(ctx, w, s, tree, segmentName(number))
	}
}

// CheckHeld fails if the store lacks an object of a volume, or has listed one as damaged. It reads only the listings.
func CheckHeld(ctx context.Context, s *store.Store, tree object.ID) error {
	for item, err := range (manifest.Tree{Nodes: s.Nodes(), Root: tree}).Walk(ctx, "") {
		if err != nil {
			return err
		}
		if item.Kind != manifest.File {
			continue
		}
		for chunk, err := range manifest.Chunks(ctx, s.Nodes(), item.Entry, 0) {
			if err != nil {
				return err
			}
			if held, err := s.Has(chunk.ID); !held {
				return cmp.Or(err, fail.ErrNotFound)
			}
		}
	}
	return nil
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
	room := replyBytes
	for read := 0; at.segment > 0 && len(page.Acts) < pageActs && read < pageBytes; {
		found, err := searchSegment(q, at.acts, room, segment(ctx, s, record, at.segment))
		if err != nil {
			return page, fmt.Errorf("segment %d of the record: %w", at.segment, err)
		}
		if found.scanned < at.acts && at.segment < pending { // they were pending, and went into more than one segment
			at = cursor{at.segment + 1, at.acts - found.scanned}
			continue
		}
		page.Acts = append(page.Acts, found.acts...)
		read += found.read
		room = found.room
		if found.leftOut > 0 {
			at.acts = found.leftOut
			break
		}
		at = cursor{segment: at.segment - 1}
	}
	page.Acts = slices.CompactFunc(page.Acts, func(a, b control.Act) bool { return a.Action == control.ActsLost && b.Action == a.Action })
	page.Next = at.encode()
	return page, nil
}

func copyFile(ctx context.Context, w io.Writer, s *store.Store, tree object.ID, name string) error {
	file, err := manifest.Tree{Nodes: s.Nodes(), Root: tree}.Lookup(ctx, name)
	if err != nil {
		return err
	}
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
	read    int           // bytes
	scanned uint64        // acts, matching or not
	leftOut uint64        // how many of the first acts are still to be searched
}

// searchSegment returns the newest matching acts that fit in room, of the segment
// that produce writes. Unless limit is 0, it looks at only the first so many.
func searchSegment(q control.RecordQuery, limit uint64, room int, produce func(io.Writer) error) (findings, error) {
	content := pipe(produce)
	defer content.Close()
	lines := bufio.NewScanner(content)
	lines.Buffer(nil, maxLine)
	type match struct {
		control.Act
		place uint64 // from 1
	}
	var kept []match
	var act control.Act
	found := findings{room: room}
	for (limit == 0 || found.scanned < limit) && lines.Scan() {
		found.read += len(lines.Bytes())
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
	if act.Action == control.ActsLost {
		return true
	}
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
