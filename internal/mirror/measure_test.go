package mirror

import (
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/wire"
)

func referenceServer(t *testing.T, works bool) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !works {
			http.Error(w, "no", http.StatusServiceUnavailable)
			return
		}
		size, _ := strconv.ParseInt(r.URL.Query().Get("reply"), 10, 64)
		w.Header().Set(wire.HeaderProtocol, wire.Protocol)
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.CopyN(w, wire.Noise(), size)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestALinkIsMeasuredAgainstTheReferencesThatWork(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says what a socket has delivered")
	}
	// Counting needs real sockets, and so a real clock. Neither limit is meant to be reached.
	defer func(greet, burst time.Duration) { greetTimeout, longestBurst = greet, burst }(greetTimeout, longestBurst)
	greetTimeout, longestBurst = 5*time.Minute, 5*time.Minute
	none := func() uint64 { return 0 }
	m := meter{fleet.Link{Down: 2000, Up: 1000}, none, none}
	working, broken := referenceServer(t, true), referenceServer(t, false)
	if link, err := m.measure(t.Context(), []string{broken, working}); err != nil || link != m.limit {
		t.Errorf("got %+v, %v; want the limits", link, err)
	}
	if link, err := m.measure(t.Context(), []string{broken}); err == nil {
		t.Errorf("got %+v with no reference", link)
	}
	if roundTrips := locate(t.Context(), []string{broken, working}); len(roundTrips) != 2 || roundTrips[broken] != 0 || roundTrips[working] == 0 {
		t.Errorf("the round trips are %v", roundTrips)
	}
}
