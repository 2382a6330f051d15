package publish

import (
	"fmt"
	"path/filepath"

	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/pathlist"
	"github.com/harborline/slipway/internal/workcopy"
)

// The origin sees a published ignore file change, and then names what that leaves public. It can't see
// that of --exclude, or of a top ignore file that lists itself. So a working copy remembers those.

// exclusionsChanged reports whether the copy has other such rules than at its last publish.
func (s *copySource) exclusionsChanged() bool {
	var last object.ID
	_ = durable.ReadJSON(s.exclusionsFile(), &last) // without it, the warnings come once more
	return last != s.exclusionsDigest()
}

func (s *copySource) rememberExclusions() {
	if !s.Request.DryRun && s.exclusionsChanged() {
		_ = durable.MkdirAll(filepath.Dir(s.exclusionsFile()), 0o700) // likewise
		_ = durable.WriteJSON(s.exclusionsFile(), s.exclusionsDigest())
	}
}

func (s *copySource) exclusionsFile() string {
	return filepath.Join(s.StateDir, "exclusions", workcopy.ShortHash(s.Repo.RootKey+"\x00"+s.tree.name+"\x00"+*s.Prefix))
}

// exclusionsDigest is zero if there are no rules.
func (s *copySource) exclusionsDigest() object.ID {
	if s.obeyed == nil {
		return object.ID{}
	}
	top := ""
	listsItself, _ := workcopy.Filter(s.tree.dir, s.Exclude).Excludes(pathlist.IgnoreFile, false) // a scan reports a faulty one
	if listsItself {
		top = s.obeyed.Files()[""]
	}
	if top == "" && len(s.obeyed.CommandLine) == 0 {
		return object.ID{}
	}
	return object.Sum(fmt.Appendf(nil, "%q %q", s.obeyed.CommandLine, top))
}
