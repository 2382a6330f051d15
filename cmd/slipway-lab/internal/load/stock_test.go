package load

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestAStockSessionCatchesWhatARedirectorGetsWrong(t *testing.T) {
	state := standin.State{Seed: 1, Files: 100, Bytes: 1e5, IndexSize: 10e3}
	files := map[string][]byte{}
	for f := range state.Tree().All() {
		files["/"+f.Path] = f.Bytes()
	}
	for name, c := range map[string]struct {
		seen  uint64
		spoil func(path string, right []byte) []byte
		want  error
	}{
		"nothing":        {seen: 2},
		"an old version": {seen: 3, want: errWentBack},
		"another's index": {want: errMixed, spoil: func(path string, right []byte) []byte {
			if path == "/"+standin.IndexPath {
				return state.Next(standin.Small).After.Tree().Index().Bytes()
			}
			return right
		}},
		"an archive": {want: errMixed, spoil: func(path string, right []byte) []byte {
			if path == "/"+standin.IndexPath || path == "/"+standin.SerialPath {
				return right
			}
			return []byte("other bytes")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			redirector := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(wire.HeaderVersion, "2")
				content := files[r.URL.Path]
				if c.spoil != nil {
					content = c.spoil(r.URL.Path, content)
				}
				_, _ = w.Write(content)
			}))
			defer redirector.Close()
			cutOff := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
			defer cutOff.Close()
			r := &runner{Options: Options{Redirectors: []string{cutOff.URL, redirector.URL}}, truth: newTruth()}
			r.stockUsers.see(c.seen)
			for seed := range uint64(4) {
				if err := r.stockSession(t.Context(), plan{files: 3, seed: seed}, &Session{}); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			}
		})
	}
}
