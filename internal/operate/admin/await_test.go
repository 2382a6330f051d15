package admin

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// nodeWithCurrentFleet starts an origin node whose only mirror has its head. It gives keyList for any list.
func nodeWithCurrentFleet(t *testing.T, leads bool, head uint64, keyList []byte) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(wire.HeaderProtocol, wire.Protocol)
		if strings.HasPrefix(r.URL.Path, wire.PathKeyList) {
			_, _ = w.Write(keyList)
			return
		}
		_ = json.NewEncoder(w).Encode(Status{
			Status: wire.Status{Role: "origin", Name: r.Host, Version: head, Members: []wire.Member{{Address: r.Host, Leader: leads, Healthy: true}}},
			View:   fleet.View{Settled: true, Mirrors: []fleet.MirrorView{{Name: "only", Alive: true, Version: head}}},
		})
	}))
	t.Cleanup(server.Close)
	return server
}

func TestAWaitFailsForAVersionThatARecoveryWentOnWithout(t *testing.T) {
	root, first := testSigner("root"), trust.FirstKeyList("test", testSigner("lost").Public())
	recovered := first.Recover(testSigner("new").Public(), 1)
	head := recovered.Current().First
	node := nodeWithCurrentFleet(t, true, head, must(root.SignKeyList(recovered)))
	repo := config.Repo{Name: "test", RootKey: root.Public(), KeyList: string(must(root.SignKeyList(first))), Origins: []string{node.Listener.Addr().String()}}
	for version, want := range map[uint64]error{1: nil, 2: fail.ErrExpired, head: nil} {
		if _, err := AwaitFleet(t.Context(), repo, Goal{Version: version, Deadline: time.Minute}, time.Minute); !errors.Is(err, want) {
			t.Errorf("the wait for version %d gave %v, not %v", version, err, want)
		}
	}
}

func TestAWatchGoesByOriginURLsThatLeadToAFollower(t *testing.T) {
	repo := config.Repo{PublicURLs: []string{nodeWithCurrentFleet(t, false, 2, nil).URL}}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if got, err := AwaitReached(ctx, repo, 0.9, 1, time.Minute, slog.Default()); got != 2 {
		t.Errorf("got %d, %v", got, err)
	}
}

func testSigner(name string) trust.Signer {
	secret, _, err := trust.GenerateKey(name)
	return must(trust.NewSigner(must(secret, err)))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
