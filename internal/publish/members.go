package publish

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// A member is one entry of a tar. A hard link has no Kind, and its Target is
// the path whose content, at that point in the tar, it shares.
type member struct {
	path string
	seq  uint64 // its place in the tar
	manifest.Entry
}

// members sorts a tar's members on disk, by path and then by place. A hard link
// is filed twice: under its own path, and under its target, where it follows
// the member that it means.
type members struct {
	scratch  string
	sorter   *spill.Sorter
	hasLinks atomic.Bool
}

const (
	// A key is a path's key, two NULs, which sort before its children, and a place.
	keySuffix = 2 + 8
	// maxLinkDepth bounds links to links, each level of which costs a sort.
	maxLinkDepth = 8
)

func newMembers(scratch string) *members {
	return &members{scratch: scratch, sorter: spill.New(scratch)}
}

func (s *members) close() { s.sorter.Close() }

func (s *members) add(m member) error {
	if m.Kind == manifest.Absent {
		s.hasLinks.Store(true)
		if err := s.index(m.Target, m, m.path); err != nil {
			return err
		}
	}
	return s.index(m.path, m, "")
}

func (s *members) index(under string, m member, linkedFrom string) error {
	var key, value [256]byte
	return s.sorter.Add(
		binary.BigEndian.AppendUint64(append(workcopy.AppendKey(key[:0], under), 0, 0), m.seq),
		append(manifest.AppendEntry(value[:0], m.Entry), linkedFrom...))
}

func (s *members) each(visit func(m member, linkedFrom string) error) error {
	for pair, err := range s.sorter.All() {
		if err != nil {
			return err
		}
		split := len(pair.Key) - keySuffix
		m := member{path: workcopy.KeyPath(pair.Key[:split]), seq: binary.BigEndian.Uint64(pair.Key[split+2:])}
		var linkedFrom string
		if m.Entry, linkedFrom, err = manifest.ParseEntry(string(pair.Value)); err != nil {
			return fmt.Errorf("tar member %q: %w", m.path, err)
		}
		if err := visit(m, linkedFrom); err != nil {
			return err
		}
	}
	return nil
}

// resolve visits the last member of each path, in tree order.
func (s *members) resolve(visit func(member) error) error {
	for depth := 1; s.hasLinks.Load(); depth++ {
		next := newMembers(s.scratch)
		defer next.close()
		if err := s.followLinks(next, depth == maxLinkDepth); err != nil {
			return err
		}
		s.close()
		s = next
	}
	var last member
	emit := func() error {
		if last.path == "" {
			return nil
		}
		return visit(last)
	}
	err := s.each(func(m member, _ string) (err error) {
		switch {
		case m.path == last.path:
		case last.path != "" && last.Kind != manifest.Dir && manifest.Within(m.path, last.path):
			err = fmt.Errorf("tar member %q lies beneath %q, which is a %s; a path may not lead through one", m.path, last.path, last.Kind)
		default:
			err = emit()
		}
		last = m
		return err
	})
	if err != nil {
		return err
	}
	return emit()
}

// followLinks copies the members, giving each hard link its target's content
// unless that is a hard link too.
func (s *members) followLinks(into *members, lastRound bool) error {
	var target member
	return s.each(func(m member, linkedFrom string) error {
		link := member{path: linkedFrom, seq: m.seq, Entry: target.Entry}
		switch {
		case linkedFrom == "":
			target = m
			if m.Kind == manifest.Absent {
				return nil
			}
			return into.add(m)
		case target.path != m.path || m.path == "" || target.Kind == manifest.Dir:
			return fmt.Errorf("tar member %q is a hard link to %q, which is no earlier file in the tar", link.path, m.path)
		case target.Kind == manifest.Absent && lastRound:
			return fmt.Errorf("tar member %q ends a chain of over %d hard links", link.path, maxLinkDepth)
		case target.Kind == manifest.Absent:
			link.Target = m.path
		}
		return into.add(link)
	})
}
