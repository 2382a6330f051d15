package mirrorcheck

import (
	"net/http"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAMirrorPassesOnlyIfSlipwaysClientCanReadIt(t *testing.T) {
	repo := testrepo.New(t)
	root := repo.Publish(testrepo.Files{"f": "content"})
	own := testrepo.Must(store.Open(t.TempDir(), store.Options{}))
	defer own.Close()
	chain := testrepo.Must(repo.Config.Chain())
	checker := Checker{Store: own, Chain: func() *trust.Chain { return chain }, Origins: repo.Config.OriginURLs}

	refuse := func(method, prefix string) testrepo.Fault {
		return func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if strings.HasPrefix(r.Method, method) && strings.HasPrefix(r.URL.Path, prefix) {
				w.WriteHeader(http.StatusForbidden)
				return
			}
			honest.ServeHTTP(w, r)
		}
	}
	ignoreQuery := func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		r.URL.RawQuery = "from=0&to=1&of=2"
		honest.ServeHTTP(w, r)
	}
	for name, c := range map[string]struct {
		proxy  testrepo.Fault
		passes bool
	}{
		"no proxy":          {nil, true},
		"only GET":          {refuse(http.MethodPost, "/"), true},
		"no objects":        {refuse("", wire.PathObjects), false},
		"no parts":          {refuse("", wire.PathParts), false},
		"the query ignored": {ignoreQuery, false},
	} {
		repo.Origin.Break(c.proxy)
		outcome := checker.Check(t.Context(), fleet.Check{URL: repo.Origin.URL, Version: root.Version})
		if (outcome.Failure == "") != c.passes {
			t.Errorf("%s: %+v", name, outcome)
		}
	}
}
