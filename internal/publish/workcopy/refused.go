package workcopy

import (
	"context"
	"path/filepath"
	"strings"
)

// A request's changes are noted before it is sent. If no stage takes them, they move to a list of their own.
// They were still meant for a stage, so that keeps them from being published, but not from being staged.

// refusedSuffix ends the name of such a list. No stage's name has it.
const refusedSuffix = " (refused)"

// Marks notes one request's changes in a tree's [Staged], and can take that back. The zero value is ready for use.
type Marks struct {
	staged  Staged
	stage   string
	earlier map[string]*Edits // by folder, what the stage's list had
}

// Add notes a request's changes, as [Staged.add] does. Those that are noted need no longer be kept as refused.
func (m *Marks) Add(ctx context.Context, s Staged, stage string, edits *Edits, forRecord bool) error {
	m.Close()
	m.staged, m.stage, m.earlier = s, stage, map[string]*Edits{}
	for _, folder := range s.folders() {
		earlier := NewEdits(s.options.StateDir)
		if err := s.add(ctx, s.listFile(folder, stage), edits, forRecord, earlier); err != nil {
			earlier.Close()
			return err
		}
		m.earlier[folder] = earlier
	}
	return s.eachFile(nil, func(path string) error {
		if name, _, _ := strings.Cut(filepath.Base(path), "@"); !strings.HasSuffix(name, refusedSuffix) {
			return nil
		}
		return s.rewrite(ctx, path, func(list StagedList, _ *cursor, into *Edits) error {
			refused := NewEdits(s.options.StateDir)
			defer refused.Close()
			if err := refused.addAll(list.Changes); err != nil {
				return err
			}
			return into.addAll(refused.Without(edits))
		})
	})
}

// Refused says that the stage doesn't have the request's changes, and never will.
func (m *Marks) Refused(ctx context.Context, edits *Edits) error {
	defer m.Close()
	s := m.staged
	for folder, earlier := range m.earlier {
		if err := s.add(ctx, s.listFile(folder, m.stage+refusedSuffix), edits, false, nil); err != nil {
			return err
		}
		err := s.rewrite(ctx, s.listFile(folder, m.stage), func(_ StagedList, _ *cursor, into *Edits) error { return into.addAll(earlier.Changes("")) })
		if err != nil {
			return err
		}
	}
	return nil
}

// Close leaves the changes noted.
func (m *Marks) Close() {
	for _, earlier := range m.earlier {
		earlier.Close()
	}
	m.earlier = nil
}
