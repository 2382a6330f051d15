package mirror

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestEveryKindOfBackupIsSeenToBeACopy(t *testing.T) {
	const tick = 20 * time.Millisecond // file systems date files by a coarse clock
	live := filepath.Join(t.TempDir(), identityFile)
	check(t, writeIdentity(live))
	backup := must(os.ReadFile(live))
	time.Sleep(tick)

	linked := filepath.Join(t.TempDir(), identityFile)
	check(t, os.Link(live, linked))
	if !must(isCopy(linked)) || must(isCopy(live)) {
		t.Error("a backup of hard links isn't told from the original")
	}

	check(t, writeIdentity(live))
	check(t, os.WriteFile(live, backup, 0o644))
	if !must(isCopy(live)) {
		t.Error("a backup that was restored over the folder is taken for the original")
	}
}
