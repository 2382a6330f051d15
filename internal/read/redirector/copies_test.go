package redirector

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestAScriptThatListsAFolderTwiceKeepsItsSums(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "dl/SHA256SUMS", "dl/a.iso")
		s.wantBody("1", "/dl/SHA256SUMS", "User-Agent", wget)
		s.wantStatus(http.StatusOK, "/dl/", "User-Agent", wget)
		s.replace("2", "dl/SHA256SUMS", "dl/a.iso")
		time.Sleep(visit.Pause)
		s.wantStatus(http.StatusOK, "/dl/", "User-Agent", wget)
		s.wantBody("1", "/dl/a.iso", "User-Agent", wget)
	})
}

func TestKnownASecondCopyOfAnRPMRepositoryHasTheNewIndex(t *testing.T) {
	const index = "r/repodata/repomd.xml"
	var fault error
	simulate(t, func(s *site) {
		s.start()
		for _, text := range []string{"1", "2"} {
			list := "r/repodata/" + text + "123456789abcdef0123456789abcdef-primary.xml.gz"
			s.replace(text, index, list)
			time.Sleep(visit.Pause)
			s.wantStatus(http.StatusOK, "/r/repodata/", "User-Agent", wget)
			s.wantBody(text, "/"+list, "User-Agent", wget)
			time.Sleep(moment)
			if got := s.get("/"+index, "User-Agent", wget).body; got != text {
				fault = fmt.Errorf("it has index %s beside list %s", got, text)
			}
		}
	})
	testbug.Known(t, "wget-copy-of-an-rpm-repository-gets-an-old-repomd", fault)
}

func TestKnownRcloneSeesThatOneFileHasChanged(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		const rclone = "rclone/v1.60"
		s.start()
		s.replace("1", "a.iso")
		s.wantBody("1", "/a.iso", "User-Agent", rclone)
		s.replace("longer", "a.iso")
		time.Sleep(visit.Pause)
		request := must(http.NewRequest(http.MethodHead, s.url+"/a.iso", nil))
		request.Header.Set("User-Agent", rclone)
		got, err := s.client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer got.Body.Close()
		if got.ContentLength == 1 {
			fault = fmt.Errorf("HEAD describes version %s", got.Header.Get("Slipway-Version"))
		}
	})
	testbug.Known(t, "rclone-copyto-stays-stale", fault)
}

func TestKnownUvsNextCommandGetsTheNewestVersion(t *testing.T) {
	pages := []string{"simple/app/index.html", "simple/lib/index.html"}
	var fault error
	simulate(t, func(s *site) {
		uv := []string{"User-Agent", "uv/0.12.0", "Accept", "application/vnd.pypi.simple.v1+html"}
		s.start()
		for _, text := range []string{"1", "2"} {
			s.replace(text, pages...)
			time.Sleep(visit.Pause)
			if got := s.get("/simple/app/", uv...).body; got != text {
				fault = fmt.Errorf("it gets version %s", got)
			}
			time.Sleep(time.Second) // it fetches the wheel
			s.get("/simple/lib/", uv...)
		}
	})
	testbug.Known(t, "uv-stays-stale-at-the-redirector", fault)
}
