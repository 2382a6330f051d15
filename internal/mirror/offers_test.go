package mirror

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestAMirrorFollowsItsOnlySourceOverTwoConnections(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		var open atomic.Int32
		front := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			defer open.Add(-1)
			if open.Add(1) > 2 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			time.Sleep(10 * time.Millisecond)
			proxyTo(u.URL).ServeHTTP(w, r)
		}))
		c := u.config()
		c.Source = []URL{URL(front.URL)}
		m := run(t, must(Open(c, logTo(t))))
		for seed := range byte(3) {
			time.Sleep(time.Minute)
			m.await(u.publish(files{"file": noise(seed, 1<<20)}))
		}
		time.Sleep(5 * time.Second)
		m.expect("/latest", http.StatusOK, []byte("3\n"))
	})
}
