package session

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestTheFirstHoldersAfterAWithdrawalLeaveTheMirrorOut(t *testing.T) {
	for name, opened := range map[string]func(*testing.T, *Reader) *Session{
		"the newest version": func(t *testing.T, r *Reader) *Session { return pin(t, r, 1) },
		"a named version":    func(t *testing.T, r *Reader) *Session { return must(r.At(t.Context(), 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, repo *testrepo.Repo) {
				withdrawn, kept := repo.NewMirror(), repo.NewMirror()
				repo.Publish(files{"f": "1"}, withdrawn, kept)
				repo.List(withdrawn, kept)
				o := options(t, repo)
				pin(t, openWith(t, o), 1)
				time.Sleep(time.Second)
				repo.List(kept)
				if got := opened(t, openWith(t, o)).Holders(t.Context()); !slices.Equal(got, []string{kept.URL, repo.Origin.URL}) {
					t.Errorf("a stock tool would get %q", got)
				}
			})
		})
	}
}

func TestAFalseOfferOfALaterListKeepsNoMirrorListed(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		var mirrors []*testrepo.Server
		for range wantedHolders {
			mirrors = append(mirrors, repo.NewMirror())
		}
		repo.Publish(files{"f": "1"}, mirrors...)
		repo.List(mirrors...)
		o := options(t, repo)
		pin(t, openWith(t, o), 1)
		liar, oldList := mirrors[0], must(os.ReadFile(openWith(t, o).state.path("mirrors")))
		liar.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			switch r.URL.Path {
			case "/mirrors":
				_, _ = w.Write(oldList)
			case "/head":
				recorded := httptest.NewRecorder()
				honest.ServeHTTP(recorded, r)
				var head wire.Head
				_ = json.Unmarshal(recorded.Body.Bytes(), &head)
				head.MirrorsAt = time.Now().AddDate(50, 0, 0)
				maps.Copy(w.Header(), recorded.Header())
				w.Header().Del("Content-Length")
				_ = json.NewEncoder(w).Encode(head)
			default:
				honest.ServeHTTP(w, r)
			}
		})
		time.Sleep(time.Second)
		repo.List(mirrors[1:]...)
		if got := pin(t, openWith(t, o), 1).Holders(t.Context()); slices.Contains(got, liar.URL) {
			t.Errorf("a stock tool would get %q", got)
		}
	})
}
