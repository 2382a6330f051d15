package mirror

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"
)

// freezable returns the address of a proxy to v that, once frozen, sends nothing more and closes nothing.
func (v *volunteer) freezable(t *testing.T, frozen *atomic.Bool) string {
	proxy := &httputil.ReverseProxy{
		Rewrite:       func(r *httputil.ProxyRequest) { r.SetURL(v.address.Load()) },
		Transport:     http.DefaultClient.Transport,
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0),
		ModifyResponse: func(r *http.Response) error {
			r.Body = freezableBody{r.Body, r.Request.Context(), frozen}
			if frozen.Load() {
				<-r.Request.Context().Done()
			}
			return nil
		},
	}
	v.address.Store(new(url.URL))
	return newServer(t, proxy).URL
}

type freezableBody struct {
	io.ReadCloser
	ctx    context.Context
	frozen *atomic.Bool
}

func (b freezableBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.frozen.Load() {
		<-b.ctx.Done()
		return 0, b.ctx.Err()
	}
	return n, err
}

// A mirror that knows many relays doesn't listen to the origin, and its next check-in may be 10 s away.
func TestAMirrorWhosePeersAllFreezeHasEachVersionInTime(t *testing.T) {
	const limit = 10 * time.Second
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		var frozen atomic.Bool
		for _, relay := range f.relays {
			relay.stop()
		}
		f.relays = nil
		for i := range fewRelays + 2 {
			relay := f.keyed(fmt.Sprint("freezable-", i))
			relay.settings.Advertise = URL(relay.freezable(t, &frozen))
			f.relays = append(f.relays, relay.start(t))
		}
		time.Sleep(time.Minute)
		for i := range 12 {
			f.leaves = append(f.leaves, f.keyed(fmt.Sprint("leaf-", i)).start(t))
			time.Sleep(850 * time.Millisecond) // so that one has just checked in
		}
		f.await()
		time.Sleep(time.Minute)

		frozen.Store(true)
		defer frozen.Store(false)
		f.publish()
		published := time.Now()
		for _, leaf := range f.leaves {
			leaf.await(f.version)
		}
		if took := time.Since(published); took > limit {
			t.Errorf("the last mirror took %v", took)
		} else {
			t.Log(took)
		}
	})
}
