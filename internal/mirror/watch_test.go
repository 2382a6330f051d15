package mirror

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestWithoutAPatchsBaseAsksForTheNodes(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.publish(files{"a/b": []byte("same")})
		var watching atomic.Bool
		u.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
			watch := must(wire.ParseWatch(r.URL.Query()))
			if r.URL.Path == wire.PathObjects && u.board.State().Whole == 2 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return true
			} else if !watch.Patch || watch.After != 1 {
				return false
			}
			watching.Store(true)
			a, _ := u.board.Watch(r.Context(), watch)
			a.Patched = true
			w.Header().Set(wire.HeaderProtocol, wire.Protocol)
			_, _ = w.Write(append(must(a.Line()), object.NewPatch(nil, []object.Record{object.New([]byte("held by nobody")).Record})...))
			return true
		}))
		m := start(t, u.config())
		m.await(1)
		eventually(t, "the watch", watching.Load)
		m.await(u.publish(files{"a/c": []byte("same")}))
		m.expect("/v/2/a/c", 200, []byte("same"))
	})
}
