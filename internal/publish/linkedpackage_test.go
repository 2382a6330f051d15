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

func TestAWorkingCopysListFollowsAMovedPool(t *testing.T) {
	t.Parallel()
	indexer, mover := twoCopies(t)
	indexer.write("old/a.deb", "a")
	check(t, os.Symlink("old", filepath.Join(indexer.dir, "linked")))
	indexer.mustPublish()
	check(t, mover.checkout(steady()))
	check(t, os.Rename(filepath.Join(mover.dir, "old"), filepath.Join(mover.dir, "new")))
	check(t, os.Remove(filepath.Join(mover.dir, "linked")))
	check(t, os.Symlink("new", filepath.Join(mover.dir, "linked")))
	mover.mustPublish()

	indexer.write("Packages", "Filename: linked/a.deb\n")
	indexer.mustPublish()
}
