package pin

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestRenewalKeepsToItsTimeoutWhenServersAreSilent(t *testing.T) {
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{"f": "1"})
		silent := repo.NewMirror()
		silent.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
		file := filepath.Join(t.TempDir(), "list")
		testrepo.Must(file, os.WriteFile(file, []byte(silent.URL+"/v/1/\n"), 0o644))
		options := session.Options{Repo: repo.Config, StateDir: t.TempDir(), HTTPClient: repo.HTTPClient, Timeout: 2 * time.Second}
		folder := testrepo.Must(Open(options, pinlist.Apt, ""))
		defer folder.Close()

		began := time.Now()
		list, err := folder.Renew(t.Context(), file, folder.Newest(session.Needs{}), io.Discard)
		if took := time.Since(began); took > options.Timeout {
			t.Errorf("it waited %v", took)
		}
		if err != nil || !slices.Equal(list.URLs, []string{repo.Origin.URL + "/v/1/"}) {
			t.Errorf("got %q, %v", list.URLs, err)
		}
	})
}
