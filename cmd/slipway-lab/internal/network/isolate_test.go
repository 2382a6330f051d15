package network

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/testutil/testhost"
)

// Isolate runs this test again, so it must stay the only one in the package.
func TestNoDescendantOutlivesAnIsolatedRun(t *testing.T) {
	if exec.Command("unshare", "--net", "--pid", "--fork", "--mount-proc", "ip", "link", "set", "lo", "up").Run() != nil {
		testhost.Lacks(t, "needs root, namespaces and ip")
	}
	const variable = "SLIPWAY_TEST_LOCK"
	if os.Getenv(variable) == "" {
		t.Setenv(variable, filepath.Join(t.TempDir(), "lock"))
	}
	err := Isolate(t.Context(), 1<<20, func(*Hub, string) error {
		// An orphan in a session of its own, which holds the lock for as long as it lives.
		err := exec.Command("sh", "-ec", `exec 3>"$`+variable+`"; flock 3; setsid sleep 600 &`).Run()
		if err == nil {
			syscall.Exit(0)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	lock := flock.New(os.Getenv(variable), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if free, err := lock.TryLock(); !free {
		t.Errorf("the orphan's lock isn't free: %v", err)
	}
}
