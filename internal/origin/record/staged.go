package record

import (
	"iter"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Staged returns the [control.Act.Staged] of some changes in tree order. It cuts them off at the greatest depth that fits.
func Staged(changes iter.Seq2[manifest.Change, error]) ([]control.Path, error) {
	list := stagedList{depth: manifest.MaxPath}
	for c, err := range changes {
		if err != nil {
			return nil, err
		}
		onlyHolds := c.Old.Count+c.New.Count > 0 && (c.Old.Kind == manifest.Absent || c.New.Kind == manifest.Absent)
		if !onlyHolds {
			list.add(c.Path)
		}
		for list.bytes > maxLoggedBytes {
			deeper := list
			list = stagedList{depth: deeper.deepest - 1}
			for _, path := range deeper.paths {
				list.add(string(path))
			}
		}
	}
	return list.paths, nil
}

type stagedList struct {
	paths          []control.Path
	bytes          int
	depth, deepest int // how many names a path may have, and the most that one has
}

func (l *stagedList) add(path string) {
	names := strings.Split(strings.TrimSuffix(path, "/"), "/")
	if len(names) > l.depth {
		names = names[:l.depth]
		path = strings.Join(names, "/") + "/"
	}
	if len(l.paths) == 0 || l.paths[len(l.paths)-1] != control.Path(path) {
		l.paths = append(l.paths, control.Path(path))
		l.bytes += len(path) + len(`"",`)
		l.deepest = max(l.deepest, len(names))
	}
}

// noteStaged makes an act's paths of those of its staged ones that match.
func noteStaged(act *control.Act, q control.RecordQuery) {
	if act.Staged == nil {
		return
	}
	matching := slices.DeleteFunc(act.Staged, func(staged control.Path) bool {
		path, isFolder := strings.CutSuffix(string(staged), "/")
		return !manifest.Within(path, string(q.Path)) && (!isFolder || !manifest.Within(string(q.Path), path))
	})
	act.Staged, act.Paths, act.PathCount = nil, matching[:min(len(matching), shownPaths)], len(matching)
}
