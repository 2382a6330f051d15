package session

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAnOutageIsNotBlamedOnALiftedOrder(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		content := testrepo.Binary(1, 2<<20)
		repo.Publish(files{"pkg": content})
		repo.TakeDown(content, true)
		repo.Publish(files{"again": content, "other": "1"})
		s := pin(t, open(t, repo), 2)
		wantFile(t, s, "other", "1")
		must(s.Resolve(t.Context(), "pkg"))
		repo.Origin.Stop()
		if _, err := read(t, s, "pkg"); !errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrTakenDown) {
			t.Errorf("the read: %v", err)
		}
	})
}
