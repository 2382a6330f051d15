package serve

import (
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/testutil/testhost"
)

func TestStockToolsCopyAFolderExactlyUnderAPrefix(t *testing.T) {
	s := newSite(t)
	want := files{
		"plain": "1", "a b+c~d": "2", "epoch:1.0": "3", "q?x=1&y#z": "4", `<b>"it's"`: "5", "naïve/日本語": "6", "100%": "7",
		"-rf": "8", ".hidden": "9", "empty": "", "deep/1/2/3/4/5/6/f": "10", "index": indexText(3000), "binary.gz": noise(600 << 10),
		"doc.html": `<a href="../outside">`, "x/f": "x", "y/f": "y",
	}
	published := files{"outside": "not under dir/"}
	for path, content := range want {
		published["dir/"+path] = content
	}
	maps.Copy(published, files{
		"dir/link": "-> plain", "dir/dangling": "-> nowhere", "dir/escapes": "-> /etc/passwd", "dir/self": "-> .", "dir/up": "-> ..",
		"dir/x/to-y": "-> ../y", "dir/y/to-x": "-> ../x",
	})
	maps.Copy(want, files{"link": "1", "x/to-y/f": "y", "y/to-x/f": "x"})
	s.publish(published)
	proxy := httptest.NewServer(http.StripPrefix("/pub", httputil.NewSingleHostReverseProxy(must(url.Parse(s.url)))))
	defer proxy.Close()
	source := proxy.URL + "/pub/v/1/dir/"

	for _, command := range [][]string{
		{"wget", "-q", "-r", "-l", "inf", "-np", "-nH", "--cut-dirs=4", "--default-page=.listing", "-R", ".listing*", source},
		{"rclone", "copy", "--config=", "--http-url", source, ":http:", "."},
		{"lftp", "-c", "open " + source + "; mirror . ."},
	} {
		t.Run(command[0], func(t *testing.T) {
			if _, err := exec.LookPath(command[0]); err != nil {
				testhost.Lacks(t, err)
			}
			run := exec.CommandContext(t.Context(), command[0], command[1:]...)
			run.Dir, run.Env = t.TempDir(), []string{"LC_ALL=C.UTF-8", "HOME=" + t.TempDir()}
			if out, err := run.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			got := files{}
			check(filepath.WalkDir(run.Dir, func(path string, d fs.DirEntry, err error) error {
				if err == nil && !d.IsDir() {
					got[strings.TrimPrefix(path, run.Dir+"/")] = string(must(os.ReadFile(path)))
				}
				return err
			}))
			if diff := cmp.Diff(want, got); diff != "" {
				t.Error(diff)
			}
		})
	}
}
