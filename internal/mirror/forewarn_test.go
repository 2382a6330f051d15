package mirror

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// simulatePushedHolder has one that is 150 ms from its only witness, on a link of 32 Mbit/s.
func simulatePushedHolder(t *testing.T, test func(*testing.T, *distantHolder)) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
		link := rate.NewLimiter(4e6, 16<<10)
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(origin.Nodes[0].URL)))
		proxy.Transport, proxy.ErrorHandler = http.DefaultClient.Transport, func(http.ResponseWriter, *http.Request, error) {}
		proxy.ModifyResponse = func(r *http.Response) error {
			r.Body = slowBody{r.Body, link}
			return nil
		}
		holder := newDistantHolder(t, origin, func(_ int, w http.ResponseWriter, r *http.Request) bool {
			paced := r.URL.Path == wire.PathShreds || r.URL.Path == wire.PathObjects || strings.HasPrefix(r.URL.Path, wire.PathParts)
			if paced {
				proxy.ServeHTTP(w, r)
			}
			return paced
		})
		time.Sleep(time.Minute)
		test(t, holder)
	})
}

// aheadFor publishes some files, and returns how long before its switch the mirror began to tell its witnesses.
func (h *distantHolder) aheadFor(files map[string]string) (ahead time.Duration) {
	for version := h.origin.Publish(files); h.version() < version; time.Sleep(5 * time.Millisecond) {
		if told, _ := h.witnesses.watermark(); told == version {
			ahead += 5 * time.Millisecond
		}
	}
	return ahead
}

func TestWitnessesAreToldWhileAPushEnds(t *testing.T) {
	simulatePushedHolder(t, func(t *testing.T, h *distantHolder) {
		if ahead := h.aheadFor(map[string]string{"file": string(noise(1, payload))}); ahead < 50*time.Millisecond || ahead > 300*time.Millisecond {
			t.Errorf("they were told %v before the switch", ahead)
		}
	})
}

// Or a mirror that rebooted in the rest of the transfer would withhold /latest.
func TestWitnessesAreNotToldEarlyOfAVersionThatThePushLeavesIncomplete(t *testing.T) {
	simulatePushedHolder(t, func(t *testing.T, h *distantHolder) {
		if ahead := h.aheadFor(map[string]string{"file": string(noise(1, 20<<20))}); ahead > 0 {
			t.Errorf("they were told %v before the switch", ahead)
		}
	})
}
