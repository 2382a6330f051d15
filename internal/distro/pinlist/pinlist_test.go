package pinlist

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func TestOnlyTheToolsVariablesAreLeftUnescaped(t *testing.T) {
	for _, c := range []struct {
		tool      Tool
		dir, want string
	}{
		{Dnf, "a/$releasever/${basearch}", "a/$releasever/${basearch}/"},
		{Dnf, "${stream:-9}x${extra:+testing}", "${stream:-9}x${extra:+testing}/"},
		{Dnf, "{a}/${b\nc}", "%7Ba%7D/$%7Bb%0Ac%7D/"},
		{Apt, "${a}", "$%7Ba%7D/"},
	} {
		if got := c.tool.URLs([]string{"http://m"}, 7, c.dir)[0]; got != "http://m/v/7/"+c.want {
			t.Errorf("%s, %q: got %s", c.tool, c.dir, got)
		}
	}
}

func list(version uint64) string {
	return Pacman.Format(Pacman.URLs([]string{"http://m"}, version, ""))
}

func unchanged() error { return nil }

func wantVersion(t *testing.T, path string, want uint64) {
	t.Helper()
	if got, _, err := Read(path); got != want || err != nil {
		t.Errorf("the list names version %d, want %d: %v", got, want, err)
	}
	if left, _ := os.ReadDir(filepath.Dir(path)); len(left) != 1 {
		t.Errorf("the folder holds %v", left)
	}
}

func TestAWriterSuspendedAfterItsLastCheckLosesToAHigherOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "list")
	err := Raise(path, list(9), 9, func() error { return Raise(path, list(10), 10, unchanged) })
	if !errors.Is(err, ErrSuperseded) {
		t.Errorf("the lower writer got %v", err)
	}
	wantVersion(t, path, 10)
}

func TestAListIsNotLoweredByAClientThatLostItsFloor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "list")
	if err := Raise(path, list(10), 10, unchanged); err != nil {
		t.Fatal(err)
	}
	if err := Raise(path, list(9), 9, unchanged); !errors.Is(err, fail.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
	wantVersion(t, path, 10)
}

func TestEveryUserCanEnterTheFoldersMadeForAList(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	top := t.TempDir()
	if err := MakeFolder(top + "/a/b/list"); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{"/a", "/a/b"} {
		if info, err := os.Stat(top + dir); err != nil || info.Mode().Perm() != 0o755 {
			t.Errorf("%s: %v, %v", dir, info, err)
		}
	}
}

func TestAHigherWriterCantBeOverwrittenByOneWithAnotherFloor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "list")
	lowChecked, highDone, lowDone := make(chan struct{}), make(chan struct{}), make(chan error)
	high := Raise(path, list(10), 10, func() error {
		go func() {
			lowDone <- Raise(path, list(9), 9, func() error {
				close(lowChecked)
				<-highDone
				return nil
			})
		}()
		<-lowChecked
		return nil
	})
	close(highDone)
	if low := <-lowDone; high == nil && low == nil {
		t.Error("version 10 was written, and then version 9")
	}
}

func TestAServersAddressCantChooseTheListsVersion(t *testing.T) {
	path := filepath.Join(t.TempDir(), "list")
	for _, tool := range []Tool{Apt, Dnf, Pacman, Plain} {
		for _, dir := range []string{"", "v/8"} {
			text := tool.Format(tool.URLs([]string{"http://m/v/999999", "http://m/v/7/v/5", "http://origin"}, 7, dir))
			if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
			wantVersion(t, path, 7)
		}
	}
}
