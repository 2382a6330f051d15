package session

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestListenHearsOfAnOrderPastSilentMirrors(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirrors := []*testrepo.Server{repo.NewMirror(), repo.NewMirror()}
		repo.Publish(files{"bad": "backdoor"}, mirrors...)
		repo.List(mirrors...)
		s := pin(t, openWith(t, options(t, repo)), 1)
		file := must(s.Lstat(t.Context(), "bad"))
		for _, m := range mirrors {
			m.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
		}
		repo.TakeDown("backdoor", false)
		s.Listen(t.Context())
		time.Sleep(listenEvery)
		if s.CheckOrders(t.Context(), file) == nil {
			t.Error("the file is still given")
		}
	})
}
