package session

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testrepo"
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
