package slowdisk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testhost"
)

// It shows only the cause, with no loop device, since the hang would stop all those of the host.
func TestKnownADisksServerOutlivesAKilledBench(t *testing.T) {
	server, err := show(t.TempDir(), &image{})
	if err != nil {
		testhost.Lacks(t, "root and FUSE: ", err)
	}
	var fault error
	open, _ := filepath.Glob("/proc/self/fd/*") // fails only for a bad pattern
	for _, link := range open {
		if file, _ := os.Readlink(link); file == "/dev/fuse" {
			fault = errors.New("the bench's own process serves the disk that its exit waits for")
		}
	}
	if err := server.Unmount(); err != nil {
		t.Fatal(err)
	}
	testbug.Known(t, "interrupted-bench-hangs-loop-devices", fault)
}
