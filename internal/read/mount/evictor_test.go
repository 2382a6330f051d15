package mount

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// mappedVariable makes the test program map a file, and touch it for each byte of its input.
const mappedVariable = "SLIPWAY_TEST_MAPPED"

func TestMain(m *testing.M) {
	path := os.Getenv(mappedVariable)
	if path == "" {
		m.Run()
		return
	}
	page := must(syscall.Mmap(must(syscall.Open(path, syscall.O_RDONLY, 0)), 0, 1, syscall.PROT_READ, syscall.MAP_PRIVATE))
	for {
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			return
		}
		// The kernel touches the page, so one that has gone is an error and not a signal.
		if _, err := os.Stdout.Write(page); err != nil {
			must(os.Stdout.Write([]byte{0}))
		}
	}
}

// mapElsewhere maps a file in another process, since a page fault in the mount's own could deadlock.
func mapElsewhere(t *testing.T, path string) (touch func() error) {
	child := exec.Command(must(os.Executable()))
	child.Env = append(os.Environ(), mappedVariable+"="+path)
	in, out := must(child.StdinPipe()), must(child.StdoutPipe())
	must(child, child.Start())
	t.Cleanup(func() {
		_ = in.Close()
		_ = child.Wait()
	})
	touch = func() error {
		first := []byte{0}
		must(in.Write(first))
		must(io.ReadFull(out, first))
		if first[0] == 0 {
			return syscall.EFAULT
		}
		return nil
	}
	return must(touch, touch())
}

func TestATakedownTakesBackMappedPages(t *testing.T) {
	t.Run("retained", func(t *testing.T) { takeDownMapped(t, false) })
	t.Run("expired", func(t *testing.T) { takeDownMapped(t, true) })
}

func awaitErrno(t *testing.T, want syscall.Errno, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !errors.Is(try(), want); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("got %v, want %v", try(), want)
		}
	}
}

func takeDownMapped(t *testing.T, expired bool) {
	repo := testrepo.New(t)
	repo.Retention = 4 * time.Second // so that the mount soon hears of an expiry
	tree := testrepo.Files{"bad": "backdoor", "good": "sound"}
	repo.Publish(tree)
	dir := mounted(t, repo, t.TempDir()) + "/v/1/"
	bad, good := mapElsewhere(t, dir+"bad"), mapElsewhere(t, dir+"good")
	if expired {
		repo.Publish(testrepo.Files{"news": "1"})
		repo.Origin.Expire(1)
		awaitErrno(t, syscall.ESTALE, func() error { return syscall.Stat(dir+"bad", new(syscall.Stat_t)) })
	}
	repo.TakeDown(tree["bad"], false)
	awaitErrno(t, syscall.EFAULT, bad)
	if err := good(); err != nil {
		t.Errorf("another file: %v", err)
	}
	if expired {
		return
	}
	ahead := must(os.OpenFile(dir+"bad", aheadFlag, 0))
	defer ahead.Close()
	if n, err := ahead.Read(make([]byte, 8)); !errors.Is(err, syscall.EACCES) {
		t.Errorf("opened as the lister does, it gave %d bytes, %v", n, err)
	}
}
