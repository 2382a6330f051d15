package durable

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// On a volume that has failed, stat gives EIO and mkdir gives EEXIST. A loop of symlinks does the like.
func TestMkdirAllSaysWhyItCannotLookAtAFolder(t *testing.T) {
	loop := filepath.Join(t.TempDir(), "loop")
	if err := os.Symlink(loop, loop); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{loop, filepath.Join(loop, "data")} {
		if err := MkdirAll(dir, 0o700); !errors.Is(err, syscall.ELOOP) {
			t.Errorf("got %v", err)
		}
	}
}
