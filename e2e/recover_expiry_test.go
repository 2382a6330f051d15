package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testport"
)

// losingVersionOne returns the URL of a proxy for the mirror. From the first request for objects it
// stands for a later mirror, which never had version 1, and answers for that root with a status.
func (d *disaster) losingVersionOne(later string, status int) string {
	var fetching atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/objects" {
			fetching.Store(true)
		}
		switch {
		case !fetching.Load():
			httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.mirror}).ServeHTTP(w, r)
		case r.URL.Path == "/roots/1":
			w.WriteHeader(status)
		default:
			httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: later}).ServeHTTP(w, r)
		}
	}))
	d.t.Cleanup(server.Close)
	return server.URL
}

// A large tree takes hours to fetch, and the mirror's oldest versions expire meanwhile.
func TestARecoveryAsksNothingAboutAVersionThatExpiresWhileItFetches(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(2)
	later := testport.Addr(t, "127.0.0.3")
	d.serve("env -u SLIPWAY_KEY slipway mirror --data later --listen %s", later)
	d.awaitLatest(later, 2)
	node := d.origin.Nodes[0]
	node.Stop()
	d.sh("rm -r %s", node.Dir)

	d.recover(false, "which would expire: [1]", "--data spare --mirror "+d.losingVersionOne(later, http.StatusBadGateway))
	d.recover(true, "so they have expired: [1]", "--mirror "+d.losingVersionOne(later, http.StatusGone))
	d.wantServed("410 2", "1/index", "1000000001/index")
}
