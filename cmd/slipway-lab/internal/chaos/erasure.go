package chaos

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
)

// findWithdrawn says where a folder still has the middle of a file that was taken
// down, or returns "". The files don't compress, so they are stored as they are.
func (r *run) findWithdrawn(dir string) (found string) {
	const telltale = 32
	withdrawn := r.load.Withdrawn()
	if len(withdrawn) == 0 {
		return ""
	}
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		stored, _ := os.ReadFile(path) // a folder has nothing, and clean-up may take a file meanwhile
		for name, content := range withdrawn {
			if bytes.Contains(stored, content[len(content)/2:][:telltale]) {
				found = name + " in " + path
			}
		}
		return nil
	})
	return found
}

// awaitErasure gives a running node time to erase what was taken down.
func (l *lane) awaitErasure(n *node) {
	var found string
	erased := func() bool {
		found = l.findWithdrawn(n.Data)
		return found == ""
	}
	if !l.await(resumeLimit, erased) {
		l.recorder.Incident("%s still has %s, %v after the end", n.Name, found, resumeLimit)
	}
}
