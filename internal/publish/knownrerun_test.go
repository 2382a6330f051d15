package publish

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownAJobCanFollowARepeatedOneThatCouldReadNoVersion(t *testing.T) {
	t.Parallel()
	first, second := twoCopies(t)
	first.write("list", "one")
	second.write("list", "one")
	first.mustPublish(named("job"))
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer down.Close()
	unreadable := second.repo
	unreadable.PublicURLs = []string{down.URL}
	blind, err := session.Open(session.Options{Repo: unreadable, StateDir: t.TempDir(), Timeout: time.Second})
	check(t, err)
	defer blind.Close()
	second.mustPublish(named("job"), func(p *Publisher) { p.Reader = blind })

	second.write("list", "one two")
	_, fault := second.publish(nil)
	testbug.Known(t, "job-after-an-unread-rerun-conflicts", fault)
}
