package backup

import (
	"os"
	"testing"
)

func TestARunsWorkFolderIsClosedToOtherUsers(t *testing.T) {
	f := must(readFolder(t.TempDir()))
	s := must(f.openStore(f.workDir(), nil))
	defer s.Close()
	if mode := must(os.Stat(f.workDir())).Mode().Perm(); mode != 0o700 {
		t.Errorf("its mode is %v", mode)
	}
}
