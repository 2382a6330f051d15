package publish

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// The origin sees a published ignore file change, and then names what that leaves public. It can't see
// that of --exclude, or of an ignore file that is itself excluded. So a working copy remembers those.

// changedExclusions returns the folders with other such rules than at the copy's last publish.
func (s *copySource) changedExclusions() (dirs []control.Path) {
	last := s.lastExclusions()
	for digest, dir := range s.unpublishedExclusions() {
		if _, same := last[digest]; !same {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// rememberExclusions follows a publish. If it fails, the warnings only come once more.
func (s *copySource) rememberExclusions() {
	last := s.lastExclusions()
	now := s.unpublishedExclusions()
	if s.tree.only != nil { // which reads only some ignore files
		maps.Copy(now, last)
	}
	if !s.Request.DryRun && !maps.Equal(now, last) {
		_ = durable.MkdirAll(filepath.Dir(s.exclusionsFile()), 0o700)
		_ = durable.WriteJSON(s.exclusionsFile(), now)
	}
}

func (s *copySource) lastExclusions() (last map[string]control.Path) {
	_ = durable.ReadJSON(s.exclusionsFile(), &last) // without it, all are new
	return last
}

func (s *copySource) exclusionsFile() string {
	return filepath.Join(s.StateDir, "exclusions", workcopy.ShortHash(s.Repo.RootKey+"\x00"+s.tree.name+"\x00"+*s.Prefix))
}

// unpublishedExclusions returns the folders that have such rules, by a digest of those.
func (s *copySource) unpublishedExclusions() map[string]control.Path {
	dirs := map[string]control.Path{}
	if s.obeyed == nil {
		return dirs
	}
	if patterns := s.obeyed.CommandLine; len(patterns) > 0 {
		dirs[workcopy.ShortHash(fmt.Sprintf("%q", patterns))] = ""
	}
	filter := workcopy.Filter(s.tree.dir, s.Exclude)
	files := s.obeyed.Files()
	for _, dir := range slices.SortedFunc(maps.Keys(files), manifest.ComparePaths) {
		if excluded, _ := filter.Excludes(manifest.Join(dir, pathlist.IgnoreFile), false); excluded { // the scan has reported a faulty one
			dirs[workcopy.ShortHash(dir+"\x00"+files[dir])] = control.Path(dir)
		}
	}
	return dirs
}
