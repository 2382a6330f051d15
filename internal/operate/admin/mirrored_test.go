package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestAnOldMirrorCountsOnlyIfItStillHasACheckpointOnceThatShouldBeSaved(t *testing.T) {
	root, online := testSigner("root"), testSigner("online")
	chain := must(must(trust.NewChain("test", root.Public())).Extend(must(root.SignKeyList(trust.FirstKeyList("test", online.Public())))))
	var none *checkpoint.Checkpoint
	signed := must(none.Next().Sign(chain, online))
	for name, c := range map[string]struct {
		release string
		shows   int32 // before it is killed, and forgets what it hadn't saved
		want    bool
	}{"new": {"0.8.0", 1, true}, "old": {"0.7.0", 2, true}, "old and killed": {"0.7.0", 1, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var shown atomic.Int32
			mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(wire.HeaderProtocol, wire.Protocol)
				switch {
				case r.URL.Path == wire.PathStatus:
					_ = json.NewEncoder(w).Encode(wire.Status{Release: c.release})
				case shown.Add(1) <= c.shows:
					_, _ = w.Write(signed.Signed().Note)
				default:
					http.NotFound(w, r)
				}
			}))
			defer mirror.Close()
			if got := hasSaved(t.Context(), wire.NewClient(mirror.URL, mirror.Client()), originNews{chain: chain, at: signed.Position()}); got != c.want {
				t.Errorf("it counts: %t", got)
			}
		})
	}
}
