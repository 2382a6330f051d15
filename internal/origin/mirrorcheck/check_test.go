package mirrorcheck

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborline/slipway/internal/origin/fleet"
)

func TestABadAddressIsToldFromOtherFailures(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	for origin, bad := range map[string]bool{"http://192.0.2.9": true, "http://127.0.0.1": false} {
		checker := Checker{Origins: func() []string { return []string{origin} }}
		outcome := checker.Check(t.Context(), fleet.Check{URL: server.URL, Version: 1})
		if outcome.Failure == "" || outcome.BadAddress != bad {
			t.Errorf("from %s: %+v", origin, outcome)
		}
	}
}
