package redirector

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestEveryAnswerOfAnUpdateNamesOneVersion(t *testing.T) {
	hashed := "a/by-hash/SHA256/" + strings.Repeat("0", 64)
	simulateThree(t, func(s *site, doors []*door) {
		publish := func(files testrepo.Files) {
			s.Publish(files, s.a, s.b)
			time.Sleep(moment)
		}
		update := func(wantVersion, wantBody string, meanwhile testrepo.Files) {
			t.Helper()
			time.Sleep(visit.Pause + time.Second)
			var got response
			var named []string
			for i, path := range []string{"a/InRelease", "a/Packages", hashed, "b/InRelease"} {
				got = doors[i%3].get("/"+path, as(1)...)
				named = append(named, got.Get("Slipway-Version"))
				if i == 0 {
					publish(meanwhile)
					time.Sleep(visit.Moment) // so that it can't be told from another command
				}
			}
			if !slices.Equal(slices.Compact(named), []string{wantVersion}) || got.body != wantBody {
				t.Errorf("it names %v, and gives %q; want %s and %q", named, got.body, wantVersion, wantBody)
			}
		}
		publish(testrepo.Files{"a/Packages": "list", hashed: "list"})
		update("2", "1", testrepo.Files{"unrelated": "1"})
		update("3", "1", testrepo.Files{"b/InRelease": "2"})
		update("4", "2", testrepo.Files{"b/InRelease": "3"})
		update("5", "3", testrepo.Files{"a/InRelease": "2"})
	})
}
