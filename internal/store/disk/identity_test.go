package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestEveryKindOfBackupIsSeenToBeACopy(t *testing.T) {
	const tick = 20 * time.Millisecond // file systems date files by a coarse clock
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	isCopy := func(path string) bool {
		copied, err := IsCopy(path)
		check(err)
		return copied
	}
	live := filepath.Join(t.TempDir(), "original")
	check(WriteIdentity(live))
	backup, err := os.ReadFile(live)
	check(err)
	time.Sleep(tick)

	linked := filepath.Join(t.TempDir(), "original")
	check(os.Link(live, linked))
	if !isCopy(linked) || isCopy(live) {
		t.Error("a backup of hard links isn't told from the original")
	}

	check(WriteIdentity(live))
	check(os.WriteFile(live, backup, 0o644))
	if !isCopy(live) {
		t.Error("a backup that was restored over the folder is taken for the original")
	}

	check(os.WriteFile(live, make([]byte, len(backup)), 0o644))
	if isCopy(live) {
		t.Error("a file that a power cut left blank is taken for a copy")
	}
}

func TestAnyUserCanReadAnIdentityWhateverTheUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	path := filepath.Join(t.TempDir(), "original")
	if err := WriteIdentity(path); err != nil {
		t.Fatal(err)
	}
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	if info.Mode().Perm() != 0o644 {
		t.Errorf("its mode is %v", info.Mode())
	}
}
