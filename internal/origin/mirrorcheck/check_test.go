package mirrorcheck

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

func TestABadAddressIsToldFromOtherFailures(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	for origin, bad := range map[string]bool{"http://192.0.2.9": true, "http://127.0.0.1": false} {
		checker := Checker{Origins: func() []string { return []string{origin} }}
		outcome := checker.Check(t.Context(), fleet.Check{URL: server.URL, Version: 1})
		if outcome.Failure == "" || outcome.BadAddress != bad {
			t.Errorf("from %s: %+v", origin, outcome)
		}
	}
}

// The leader announces a version before its own store has it, so a quick mirror can be ahead of that.
func TestAVersionThatTheStoreHasYetToGetIsNotTakenForExpired(t *testing.T) {
	repo := testrepo.New(t)
	root := repo.Publish(testrepo.Files{"f": "content"})
	own := testrepo.Must(store.Open(t.TempDir(), store.Options{}))
	defer own.Close()
	chain := testrepo.Must(repo.Config.Chain())
	checker := Checker{Store: own, Chain: func() *trust.Chain { return chain }, Origins: repo.Config.OriginURLs}
	checker.Await = func(ctx context.Context, _ uint64) {
		pool := fetch.NewPool(fetch.PoolOptions{})
		pool.SetSources([]fetch.Source{wire.NewClient(repo.Origin.URL, http.DefaultClient)})
		if err := errors.Join(own.Lease("test"), transfer.Sync(ctx, own, pool, root.Tree, transfer.SyncOptions{}), own.Commit(root)); err != nil {
			t.Error(err)
		}
	}
	if outcome := checker.Check(t.Context(), fleet.Check{URL: repo.Origin.URL, Version: root.Version}); !outcome.Compared {
		t.Errorf("%+v", outcome)
	}
}
