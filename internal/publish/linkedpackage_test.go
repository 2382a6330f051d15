package publish

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAWorkingCopysListKeepsAPackageBehindASymlink(t *testing.T) {
	t.Parallel()
	indexer, cleaner := twoCopies(t)
	indexer.write("shared/a.deb", "a")
	check(t, os.Symlink("shared", filepath.Join(indexer.dir, "linked")))
	indexer.mustPublish()
	check(t, cleaner.checkout(steady()))
	check(t, os.Remove(filepath.Join(cleaner.dir, "shared/a.deb")))
	cleaner.mustPublish()

	indexer.write("Packages", "Filename: linked/a.deb\n")
	indexer.wantRefusedPublish()
}
