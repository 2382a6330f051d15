package mount

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/session"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAFailedReadIsAnErrorAndLeavesNoTrace(t *testing.T) {
	repo := testrepo.New(t)
	want := testrepo.Files{"small": "content", "large": testrepo.Binary(1, 3<<20)}
	repo.Publish(want)
	dir := mountedWith(t, session.Options{Repo: repo.Config, StateDir: t.TempDir(), Mirrors: []string{repo.Origin.URL}}) + "/v/1/"
	must(os.ReadDir(dir))

	repo.Origin.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusNotFound) })
	for name := range want {
		if got, err := os.ReadFile(dir + name); !errors.Is(err, syscall.EIO) {
			t.Errorf("%s with the server down: %d bytes, %v", name, len(got), err)
		}
	}
	repo.Origin.Break(nil)
	for name, content := range want {
		if got, err := os.ReadFile(dir + name); err != nil || string(got) != content {
			t.Errorf("%s with the server back: %d bytes, %v", name, len(got), err)
		}
	}
}

func TestATakenDownFileIsRefusedWhateverIsCached(t *testing.T) {
	repo := testrepo.New(t)
	tree := testrepo.Files{}
	for i := range 10 * copyingReads {
		tree[fmt.Sprintf("pool/%03d", i)] = fmt.Sprint("package ", i)
	}
	const bad = "pool/150"
	repo.Publish(tree)
	dir := mounted(t, repo, t.TempDir())
	copyAll := func(version string) (errs map[string]error) {
		errs = map[string]error{}
		for _, entry := range must(os.ReadDir(dir + version + "pool")) {
			if _, err := os.ReadFile(dir + version + "pool/" + entry.Name()); err != nil {
				errs["pool/"+entry.Name()] = err
			}
		}
		return errs
	}
	if errs := copyAll("/v/1/"); len(errs) > 0 {
		t.Fatal(errs)
	}

	repo.TakeDown(tree[bad], false)
	repo.Publish(testrepo.Files{"news": "1"})
	for _, version := range []string{"/v/2/", "/v/1/"} {
		if errs := copyAll(version); len(errs) != 1 || !errors.Is(errs[bad], syscall.EACCES) {
			t.Errorf("%s: the errors were %v", version, errs)
		}
	}
}

func TestATakedownTakesBackMappedPages(t *testing.T) {
	repo := testrepo.New(t)
	tree := testrepo.Files{"bad": "backdoor", "good": "sound"}
	repo.Publish(tree)
	dir := mounted(t, repo, t.TempDir()) + "/v/1/"
	sink := must(os.Create(t.TempDir() + "/sink"))
	defer sink.Close()
	// The kernel touches the pages, so one that has gone is an error and not a signal.
	mapped := func(name string) (touch func() error) {
		file := must(os.Open(dir + name))
		defer file.Close()
		pages := must(syscall.Mmap(int(file.Fd()), 0, len(tree[name]), syscall.PROT_READ, syscall.MAP_PRIVATE))
		t.Cleanup(func() { _ = syscall.Munmap(pages) })
		must(sink.WriteAt(pages, 0))
		return func() error {
			_, err := sink.WriteAt(pages, 0)
			return err
		}
	}
	bad, good := mapped("bad"), mapped("good")
	repo.TakeDown(tree["bad"], false)
	for deadline := time.Now().Add(time.Minute); !errors.Is(bad(), syscall.EFAULT); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the file can still be read")
		}
	}
	if err := good(); err != nil {
		t.Errorf("another file: %v", err)
	}
	ahead := must(os.OpenFile(dir+"bad", aheadFlag, 0))
	defer ahead.Close()
	if n, err := ahead.Read(make([]byte, 8)); !errors.Is(err, syscall.EACCES) {
		t.Errorf("opened as the lister does, it gave %d bytes, %v", n, err)
	}
}
