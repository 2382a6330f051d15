package origin

import (
	"net/http"
	"slices"

	"github.com/harborline/slipway/internal/origin/priority"
	"github.com/harborline/slipway/internal/protocol/control/gate"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/uplink"
)

// stagedUnsent is the most that the kernel may take of a stage's batch ahead of sending it, since that can't be paused.
const stagedUnsent = 64 << 10

// stagesLast has the replies that carry a stage's objects to another node wait for versions.
func stagesLast(pauses *priority.Gate, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has(wire.QueryStage) {
			uplink.LimitUnsent(gate.ConnOf(r), stagedUnsent)
			defer uplink.LimitUnsent(gate.ConnOf(r), 0)
			w = pausedReply{w, func() { pauses.Wait(r.Context()) }}
		}
		next.ServeHTTP(w, r)
	})
}

type pausedReply struct {
	http.ResponseWriter
	wait func()
}

func (w pausedReply) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w pausedReply) Write(p []byte) (written int, _ error) {
	for part := range slices.Chunk(p, priority.Step) {
		w.wait()
		n, err := w.ResponseWriter.Write(part)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
