package workcopy

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFileThatAUmaskHasStrippedShowsNoDiskWithoutModes(t *testing.T) {
	c := &Copy{Place: Place{Tree: t.TempDir()}, dir: t.TempDir()}
	file := filepath.Join(c.Tree, "script")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	root, err := openRoot(c.Tree)
	if err != nil {
		t.Fatal(err)
	}
	defer root.release()
	if err := c.checkModes(root, "script"); err != nil || c.keepsNoModes() {
		t.Errorf("got %v; noted: %v", err, c.keepsNoModes())
	}
	if info, err := os.Stat(file); err != nil || info.Mode() != 0o600 {
		t.Errorf("the file is now %v, %v", info, err)
	}
}
