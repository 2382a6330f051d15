package pin

import (
	"regexp"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAMetalinkKeepsDnfFromTheOrigin(t *testing.T) {
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		folder := testrepo.Must(Open(session.Options{Repo: repo.Config, StateDir: t.TempDir(), HTTPClient: repo.HTTPClient}, pinlist.Plain, ""))
		defer folder.Close()
		hosts := regexp.MustCompile(`//([^/]*)/v/`)
		for _, c := range []struct {
			mirrors   []string
			downloads DnfDownloads
			want      string
		}{
			{nil, DnfDownloads{20, 3}, "origin"},
			{[]string{"http://a"}, DnfDownloads{3, 3}, "a origin"},
			{[]string{"http://a"}, DnfDownloads{7, 3}, "a a a origin"},
			{[]string{"http://a", "http://b"}, DnfDownloads{3, 3}, "a b origin b"},
			{[]string{"http://a", "http://b"}, DnfDownloads{99, 3}, strings.Repeat("a b ", 7) + "origin b"},
			{[]string{"http://a", "http://b", "http://c"}, DnfDownloads{6, 3}, "a b c a b c origin c"},
		} {
			list := List{Version: 1, URLs: pinlist.Plain.URLs(append(c.mirrors, repo.Origin.URL), 1, "")}
			var got []string
			for _, match := range hosts.FindAllStringSubmatch(strings.ReplaceAll(folder.Metalink(list, object.ID{}, c.downloads), repo.Origin.URL, "//origin"), -1) {
				got = append(got, match[1])
			}
			if strings.Join(got, " ") != c.want {
				t.Errorf("%v with %+v gives %s", c.mirrors, c.downloads, got)
			}
		}
	})
}
