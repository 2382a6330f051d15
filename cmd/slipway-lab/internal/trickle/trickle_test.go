package trickle

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"
)

func TestOnlyContentIsSlow(t *testing.T) {
	const size = 5 * step
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size)) }))
	defer mirror.Close()
	target, _ := url.Parse(mirror.URL)
	get := func(proxy http.Handler, path string) {
		reply := httptest.NewRecorder()
		proxy.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
		if reply.Body.Len() != size {
			t.Errorf("%s gave %d bytes", path, reply.Body.Len())
		}
	}
	get(Proxy(target, []string{"/objects"}, 1), "/watch") // it would take hours at this rate

	start := time.Now()
	get(Proxy(target, []string{"/objects"}, 20*step), "/objects/ab")
	if took := time.Since(start); took < 190*time.Millisecond {
		t.Errorf("content took only %v", took)
	}
}
