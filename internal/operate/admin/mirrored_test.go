package admin

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

// counts reports whether a mirror counts that shows a checkpoint so many times. It is then killed, and forgets what it hadn't saved.
func counts(t *testing.T, release string, shows int32) bool {
	t.Parallel()
	root, online := testSigner("root"), testSigner("online")
	chain := must(must(trust.NewChain("test", root.Public())).Extend(must(root.SignKeyList(trust.FirstKeyList("test", online.Public())))))
	var none *checkpoint.Checkpoint
	signed := must(none.Next().Sign(chain, online))
	var shown atomic.Int32
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(wire.HeaderProtocol, wire.Protocol)
		switch {
		case r.URL.Path == wire.PathStatus:
			_ = json.NewEncoder(w).Encode(wire.Status{Release: release})
		case shown.Add(1) <= shows:
			_, _ = w.Write(signed.Signed().Note)
		default:
			http.NotFound(w, r)
		}
	}))
	defer mirror.Close()
	return hasSaved(t.Context(), wire.NewClient(mirror.URL, mirror.Client()), originNews{chain: chain, at: signed.Position()})
}

func TestAnOldMirrorCountsOnlyIfItStillHasACheckpointOnceThatShouldBeSaved(t *testing.T) {
	for name, c := range map[string]struct {
		release string
		shows   int32
		want    bool
	}{"new": {"0.8.0", 1, true}, "old": {"0.7.0", 2, true}, "old and killed": {"0.7.0", 1, false}} {
		t.Run(name, func(t *testing.T) {
			if got := counts(t, c.release, c.shows); got != c.want {
				t.Errorf("it counts: %t", got)
			}
		})
	}
}

// Its answers are those of the old mirror above, which has saved the checkpoint.
func TestKnownAnOldMirrorWhoseDiskHasStalledDoesNotCount(t *testing.T) {
	var fault error
	if counts(t, "0.7.0", 2) {
		fault = errors.New("it counts, and would forget the checkpoint if it were killed")
	}
	testbug.Known(t, "old-mirrors-unsaved-copy-counts", fault)
}
