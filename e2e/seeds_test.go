package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
)

func TestANewClientNeedsOnlyARefreshedRepoFile(t *testing.T) {
	need(t)
	s := newSite(t, time.Hour)
	s.write("tree/f", "content")
	s.publish()
	s.sh("cp $SLIPWAY_REPO public.toml; slipway repo refresh --repo public.toml")
	if got := must(config.LoadRepo(s.dir + "/public.toml")).Mirrors; !slices.Equal(got, s.mirrors) {
		t.Errorf("it names %q", got)
	}
	s.origin.Nodes[0].Stop()
	if got := s.sh("slipway cat f --repo public.toml --state newcomer"); got != "content" {
		t.Errorf("read %q", got)
	}
}
