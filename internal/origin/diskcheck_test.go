package origin

import (
	"context"
	"log/slog"
	"testing"

	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestADiskCheckIsOwedUntilItHasEnded(t *testing.T) {
	r := &replica{store: testrepo.Must(store.Open(t.TempDir(), store.Options{})), log: slog.Default()}
	defer r.store.Close()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	newDiskCheck(r, false).run(stopped)
	again := newDiskCheck(r, true)
	if !again.needed {
		t.Error("a quick restart forgot the check")
	}
	again.run(t.Context())
	if newDiskCheck(r, true).needed {
		t.Error("a finished check is made again")
	}
}
