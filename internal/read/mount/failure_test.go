package mount

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/read/session"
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
