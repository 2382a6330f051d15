package release

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

func TestABrokenEmbargoIsCaught(t *testing.T) {
	for status, broken := range map[int]bool{http.StatusOK: true, http.StatusNotFound: false} {
		origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(origin.Close)
		day := NewDay(Options{Files: 100}, new(lag.Slipway), standin.State{Seed: 1}, nil, []string{origin.URL}, io.Discard)
		if err := day.checkEmbargo(t.Context()); err != nil {
			t.Fatal(err)
		}
		if err := day.Record.Report().Err(); (err != nil) != broken {
			t.Errorf("with status %d: %v", status, err)
		}
	}
}

func TestEachBuildMakesOneRevision(t *testing.T) {
	for second, right := range map[uint64]bool{1: true, 2: false, 3: false} {
		if err := checkRevisions([]build{{revision: 2}, {revision: second}}); (err == nil) != right {
			t.Errorf("revisions 2 and %d: %v", second, err)
		}
	}
}
