package mirror

import (
	"maps"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// A passTransport shows each server that its requests are those of one of the fleet's mirrors.
type passTransport struct {
	base    http.RoundTripper
	key     *credential.Credential // nil if the mirror has none; set before the first request
	current atomic.Pointer[datedPass]
}

type datedPass struct {
	hour   time.Time
	header []string
}

func (t *passTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if t.key == nil {
		return t.base.RoundTrip(r)
	}
	pass, hour := t.current.Load(), time.Now().Truncate(time.Hour)
	if pass == nil || !pass.hour.Equal(hour) {
		pass = &datedPass{hour, []string{t.key.Pass(hour).String()}}
		t.current.Store(pass)
	}
	shown := *r
	shown.Header = http.Header{wire.HeaderPass: pass.header}
	maps.Copy(shown.Header, r.Header)
	return t.base.RoundTrip(&shown)
}
