package session

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A node that is cut off from the others answers, but can't pass the hold on.
func TestAHoldGoesToEveryOriginNode(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		nodes := []*testrepo.Server{repo.Origin, repo.NewMirror(), repo.NewMirror()}
		for _, node := range nodes[1:] {
			repo.Config.Origins = append(repo.Config.Origins, strings.TrimPrefix(node.URL, "http://"))
		}
		repo.Publish(files{"a": "1"}, nodes[1:]...)
		s := pin(t, open(t, repo), 1)
		repo.Publish(files{"a": "2"}, nodes[1:]...)
		for range 30 {
			time.Sleep(time.Hour)
			must(s.Top(t.Context()))
		}
		for i, node := range nodes {
			if n := node.Requests("/roots/1"); n < 6 {
				t.Errorf("node %d was asked %d times", i, n)
			}
		}
	})
}

// stampedAhead has a version that was superseded nearly 48 hours ago, and whose stamp has only just come.
func stampedAhead(repo *testrepo.Repo) {
	const ahead = 46 * time.Hour
	repo.Now = func() time.Time { return time.Now().Add(ahead) }
	repo.Publish(files{"a": "1"})
	repo.Now = time.Now
	repo.Publish(files{"a": "2"})
	time.Sleep(ahead + time.Minute)
}

func TestAStampFromAFastClockDelaysNoHold(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		stampedAhead(repo)
		s := must(open(t, repo).At(t.Context(), 1))
		defer s.Close()
		before := repo.Origin.Requests("/roots/1")
		time.Sleep(time.Hour - time.Minute)
		if repo.Origin.Requests("/roots/1") == before {
			t.Error("the session let the hold of its first read run out")
		}
	})
}

func TestAServersWordOnExpiryOutranksAStamp(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		stampedAhead(repo)
		r := open(t, repo)
		must(r.At(t.Context(), 1)).Close()
		repo.Origin.Expire(1)
		_, lack := r.FirstHolder(t.Context(), 1, []string{repo.Origin.URL})
		wantKind(t, lack, fail.ErrExpired)
	})
}

func TestASessionOutlastsARestartOfTheOnlyMirrorWithItsVersion(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		slow := repo.NewMirror()
		repo.Publish(files{"a": "1"}, slow)
		repo.List(slow)
		s := pin(t, open(t, repo), 1)
		repo.Publish(files{"a": "2"})
		repo.Origin.Expire(1)
		slow.Break(answer(http.StatusBadGateway))
		time.Sleep(time.Hour)
		slow.Break(nil)
		wantFile(t, s, "a", "1")
	})
}
