package control

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

func TestACallThatWaitsItsTurnHasReadNothing(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		wait := func(from Caller) {
			time.Sleep(time.Second)
			if read := from.Progress.Load(); read > 0 {
				t.Errorf("a waiting call has read %d bytes", read)
			}
		}
		mux := http.NewServeMux()
		HandleMissing(mux, func(_ context.Context, from Caller, _ string, read func() ([]object.ID, error)) ([]bool, error) {
			wait(from)
			ids, err := read()
			return make([]bool, len(ids)), err
		})
		HandleLeafHints(mux, func(_ context.Context, from Caller, _ string, read func() ([]Leaf, error)) error {
			wait(from)
			_, err := read()
			return err
		})
		client := f.client(time.Minute, f.serve(mux))
		if missing := must(client.Missing(t.Context(), "1.x", make([]object.ID, MaxIDs))); len(missing) != MaxIDs {
			t.Errorf("%d are missing", len(missing))
		}
		if err := client.HintLeaves(t.Context(), "1.x", make([]Leaf, 100)); err != nil {
			t.Error(err)
		}
	})
}
