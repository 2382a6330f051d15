package workcopy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"strings"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// An Edit is a change to one path, relative to the working copy's root.
type Edit struct {
	manifest.Change
	seen fingerprint // of the file on disk, if there is one
	// asserted makes a change of it though Old and New are the same, for the origin to check that it still has them.
	asserted bool
}

// fingerprintOnly reports whether the edit only notes a new fingerprint for a file
// whose content is the same.
func (e Edit) fingerprintOnly() bool {
	return e.New.Kind == manifest.File && e.Old.Same(e.New) && !e.asserted
}

// Edits collects edits in any order, from any goroutine, and gives them back
// in tree order. It holds a bounded number of them in memory.
type Edits struct {
	sorter         *spill.Sorter
	edits, changes atomic.Uint64
	added, deleted atomic.Uint64 // files and symlinks
	renames        control.HashRenames

	// The short form, if [Copy.Fold] has made one.
	folding *control.Folding
	listed  *Edits
}

// NewEdits returns an empty set that overflows into unnamed files in scratch.
func NewEdits(scratch string) *Edits { return &Edits{sorter: spill.New(scratch)} }

// Close frees the set.
func (s *Edits) Close() {
	s.sorter.Close()
	if s.listed != nil {
		s.listed.Close()
	}
}

// Add adds a change.
func (s *Edits) Add(c manifest.Change) error { return s.add(Edit{Change: c}) }

func (s *Edits) addAll(changes iter.Seq2[manifest.Change, error]) error {
	for c, err := range changes {
		if err != nil {
			return err
		}
		if err := s.Add(c); err != nil {
			return err
		}
	}
	return nil
}

// assertedMark ends the encoding of an edit that is asserted.
const assertedMark = "!"

func (s *Edits) add(e Edit) error {
	s.edits.Add(1)
	if !e.fingerprintOnly() {
		s.changes.Add(1)
	}
	if e.Old.Kind == manifest.Absent && isLeaf(e.New) {
		s.added.Add(1)
	}
	if e.New.Kind == manifest.Absent && isLeaf(e.Old) {
		s.deleted.Add(1)
	}
	s.renames.Note(e.Change)
	var key, value [256]byte
	encoded := manifest.AppendEntry(appendState(value[:0], e.New, e.seen), e.Old)
	if e.asserted {
		encoded = append(encoded, assertedMark...)
	}
	return s.sorter.Add(AppendKey(key[:0], e.Path), encoded)
}

// Rebase has each change of a file or symlink start from what another set leaves at its path.
// It drops the short form, which starts from the record.
func (s *Edits) Rebase(onto *Edits, scratch string) error {
	rebased := NewEdits(scratch)
	defer rebased.Close()
	for pair, err := range align(s, onto) {
		if err != nil {
			return err
		}
		e := pair.left
		if e == nil {
			continue
		}
		if pair.right != nil && e.changes() && e.Old.Kind != manifest.Dir {
			e.Old = pair.right.New
			e.asserted = e.Old.Same(e.New)
		}
		if err := rebased.add(*e); err != nil {
			return err
		}
	}
	s.sorter, rebased.sorter = rebased.sorter, s.sorter
	s.added.Store(rebased.added.Load())
	s.deleted.Store(rebased.deleted.Load())
	s.folding = nil
	return nil
}

// Empty reports whether there is nothing for a record to take.
func (s *Edits) Empty() bool { return s.edits.Load() == 0 }

// Changed reports whether there is anything for the origin to take.
func (s *Edits) Changed() bool { return s.changes.Load() > 0 }

// Added counts the new files and symlinks.
func (s *Edits) Added() uint64 { return s.added.Load() }

// Changes yields the changes, with their paths put under prefix.
func (s *Edits) Changes(prefix string) iter.Seq2[manifest.Change, error] {
	return func(yield func(manifest.Change, error) bool) {
		for e, err := range s.all {
			e.Path = manifest.Join(prefix, e.Path)
			if !e.fingerprintOnly() && !yield(e.Change, err) {
				return
			}
		}
	}
}

// all yields the edits. Of several to one path, it yields the first.
func (s *Edits) all(yield func(Edit, error) bool) {
	var previous []byte
	for pair, err := range s.sorter.All() {
		if err != nil {
			yield(Edit{}, err)
			return
		}
		if previous != nil && bytes.Equal(previous, pair.Key) {
			continue
		}
		previous = append(previous[:0], pair.Key...)
		if e, err := parseEdit(pair); !yield(e, err) || err != nil {
			return
		}
	}
}

func parseEdit(pair spill.Pair) (Edit, error) {
	now, rest, err := parseState(pair.Value)
	if err != nil {
		return Edit{}, err
	}
	old, rest, err := manifest.ParseEntry(rest)
	return Edit{manifest.Change{Path: KeyPath(pair.Key), Old: old, New: now.Entry}, now.seen, rest == assertedMark}, err
}

// AppendKey appends a form of path whose byte order is tree order: each name
// follows a NUL, which sorts before anything that a name may hold.
func AppendKey(dst []byte, path string) []byte {
	if path == "" {
		return dst
	}
	for name := range strings.SplitSeq(path, "/") {
		dst = append(append(dst, 0), name...)
	}
	return dst
}

// KeyPath undoes [AppendKey].
func KeyPath(key []byte) string {
	var room [256]byte
	path := append(room[:0], key[min(1, len(key)):]...)
	for i, b := range path {
		if b == 0 {
			path[i] = '/'
		}
	}
	return string(path)
}

// fileState is an entry, and the fingerprint under which the disk was seen to hold it.
type fileState struct {
	manifest.Entry
	seen fingerprint
	// modified is the Unix time that stat gave. The record doesn't keep it.
	modified    int64
	permissions Permissions // nor these
	// untracked says that the file system may let a write go without a new change time.
	untracked bool
}

func appendState(dst []byte, e manifest.Entry, seen fingerprint) []byte {
	for _, n := range seen {
		dst = binary.AppendUvarint(dst, n)
	}
	return manifest.AppendEntry(dst, e)
}

func parseState(data []byte) (k fileState, rest string, err error) {
	for i := range k.seen {
		n, size := binary.Uvarint(data)
		if size <= 0 {
			return fileState{}, "", fail.As(fail.ErrCorrupt, "malformed fingerprint")
		}
		k.seen[i] = n
		data = data[size:]
	}
	k.Entry, rest, err = manifest.ParseEntry(string(data))
	return k, rest, err
}

// A queue lets its reader look at the next edit before taking it.
type queue struct {
	head Edit
	more bool
	err  error // ends the queue
	pull func() (Edit, error, bool)
	stop func()
}

func newQueue(edits *Edits) *queue {
	q := new(queue)
	q.pull, q.stop = iter.Pull2(edits.all)
	q.take()
	return q
}

func (q *queue) take() Edit {
	taken := q.head
	q.head, q.err, q.more = q.pull()
	q.more = q.more && q.err == nil
	return taken
}

// within reports whether the next edit is at or beneath dir.
func (q *queue) within(dir string) bool { return q.more && manifest.Within(q.head.Path, dir) }

// seek takes the edits that come before a path, and reports whether the next is at it.
func (q *queue) seek(path string) bool {
	for q.more && manifest.ComparePaths(q.head.Path, path) < 0 {
		q.take()
	}
	return q.more && q.head.Path == path
}

// A pairing is what two sets say about one path; nil is nothing.
type pairing struct{ left, right *Edit }

// align merges two sets by path.
func align(left, right *Edits) iter.Seq2[pairing, error] {
	return func(yield func(pairing, error) bool) {
		l := newQueue(left)
		r := newQueue(right)
		defer l.stop()
		defer r.stop()
		for (l.more || r.more) && l.err == nil && r.err == nil {
			var p pairing
			order := manifest.ComparePaths(l.head.Path, r.head.Path)
			fromLeft := l.more && (!r.more || order <= 0)
			fromRight := r.more && (!l.more || order >= 0)
			if fromLeft {
				p.left = new(l.take())
			}
			if fromRight {
				p.right = new(r.take())
			}
			if !yield(p, nil) {
				return
			}
		}
		if err := cmp.Or(l.err, r.err); err != nil {
			yield(pairing{}, err)
		}
	}
}
