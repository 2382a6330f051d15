package mirror

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestAMirrorShowsAPassThatItsCheckpointUpholds(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		var shown atomic.Value
		server := newServer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { shown.Store(r.Header.Get(wire.HeaderPass)) }))
		_, _ = wire.NewMirrorClient(server.URL, s.mirror.sources.direct).Head(t.Context(), false) // the request is what matters
		pass, ok := credential.ParsePass(shown.Load().(string))
		grant, found := s.mirror.board.State().Checkpoint.Grant(checkpoint.HashKey(pass.Key()))
		if !ok || !pass.IsSigned() || !pass.HoldsAt(time.Now()) || !found || grant.Name != s.mirror.name {
			t.Errorf("it shows %q, whose grant is %+v", shown.Load(), grant)
		}
	})
}
