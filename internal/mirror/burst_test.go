package mirror

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestSmallVersionsCostAMirrorNoRequestsForShreds(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
		var asks, others atomic.Int64
		holder := newDistantHolder(t, origin, func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			switch r.URL.Path {
			case wire.PathMoreShreds:
				asks.Add(1)
			case wire.PathWatch, wire.PathObjects:
				others.Add(1)
			}
			return false
		})
		time.Sleep(time.Minute)
		others.Store(0)
		const versions = 60
		var head uint64
		for i := range versions {
			head = origin.Publish(map[string]string{fmt.Sprint(i): string(noise(byte(i), 20_000))})
			time.Sleep(20 * time.Millisecond)
		}
		holder.await(head)
		if asks.Load() > 0 || others.Load() > versions/4 {
			t.Errorf("for %d versions it asked %d times about shreds, and %d for news or objects", versions, asks.Load(), others.Load())
		}
	})
}

// slowBody is a reply that shares a link with others.
type slowBody struct {
	io.ReadCloser
	link *rate.Limiter
}

func (b slowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), b.link.Burst())])
	time.Sleep(b.link.ReserveN(time.Now(), n).Delay() + time.Nanosecond) // see [spoiledBody.Read]
	return n, err
}

func TestAMirrorSkipsThePushesThatItsLinkCannotCarry(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
		const size, bytesPerSecond, every, versions = 4_000_000, 3_000_000, 800 * time.Millisecond, 14
		link := rate.NewLimiter(bytesPerSecond, 16<<10)
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(origin.Nodes[0].URL)))
		proxy.Transport, proxy.ErrorLog = http.DefaultClient.Transport, log.New(io.Discard, "", 0)
		proxy.ModifyResponse = func(r *http.Response) error {
			r.Body = slowBody{r.Body, link}
			return nil
		}
		holder := newDistantHolder(t, origin, func(_ int, w http.ResponseWriter, r *http.Request) bool {
			proxy.ServeHTTP(w, r)
			return true
		})
		time.Sleep(time.Minute)
		var waiting sync.WaitGroup
		defer waiting.Wait()
		for i := range byte(versions) {
			version, published := origin.Publish(map[string]string{"file": string(noise(i, size))}), time.Now()
			waiting.Go(func() {
				for holder.version() < version && time.Since(published) < time.Minute {
					time.Sleep(20 * time.Millisecond)
				}
				// It finishes the transfer under way and any that is nearly over, and makes one more. Each takes 1.5 s.
				if took := time.Since(published); took > 4500*time.Millisecond {
					t.Errorf("version %d took %v", version, took)
				}
			})
			time.Sleep(every)
		}
	})
}
