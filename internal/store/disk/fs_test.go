package disk

import (
	"path/filepath"
	"syscall"
	"testing"
)

func TestAClosedLockIsFreeThoughAChildSharesItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	held, err := osFS{}.Lock(path)
	if err != nil {
		t.Fatal(err)
	}
	shared, err := syscall.Dup(int(held.(lockedFile).Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Close(shared) }()
	if _, err := (osFS{}).Lock(path); err == nil {
		t.Fatal("it was locked twice")
	}
	if err := held.Close(); err != nil {
		t.Fatal(err)
	}
	if held, err = (osFS{}).Lock(path); err != nil {
		t.Fatalf("it is still locked: %v", err)
	}
	_ = held.Close()
}
