package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestStatusNamesAFollowerWhoseLinkIsFull(t *testing.T) {
	followerAnswered := make(chan struct{})
	node := func(leads bool) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(wire.HeaderProtocol, wire.Protocol)
			if leads {
				<-followerAnswered
			} else {
				defer close(followerAnswered)
			}
			members := []wire.Member{{Address: r.Host, Leader: leads, Healthy: true}}
			status := wire.Status{Role: "origin", Name: r.Host, Members: members, LinkFull: !leads}
			if status.LinkFull {
				status.Problems = []string{"the link is full"}
			}
			_ = json.NewEncoder(w).Encode(status)
		}))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	leader, follower := node(true), node(false)
	status, err := ReadStatus(t.Context(), config.Repo{Origins: []string{leader, follower}}, time.Minute)
	if err != nil || status.Name != leader || len(status.Problems) != 1 || !strings.Contains(status.Problems[0], follower) {
		t.Errorf("got %+v, %v", status, err)
	}
}
