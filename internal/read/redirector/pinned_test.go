package redirector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestASecondHasOneVersionThoughThatCommitsInTheNext(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		settle()
		second := time.Now().Truncate(time.Second).Add(time.Second)
		time.Sleep(time.Until(second))
		early := make(chan response)
		go func() { early <- s.get(fmt.Sprint("/at/@", second.Unix(), "/a/InRelease")) }()
		time.Sleep(1900 * time.Millisecond)
		s.Now = func() time.Time { return second }
		s.release(s.a, s.b)
		s.ShowImmutable("*.deb") // a checkpoint, for the dates
		if got := <-early; got.body != "2" {
			t.Errorf("the second has %+v", got)
		}
	})
}

func TestATimeThatOnlyTheOriginKnowsFailsAtOnceWhileThatIsDown(t *testing.T) {
	simulate(t, func(s *site) {
		s.ShowImmutable("*.deb")
		s.start()
		settle()
		s.Origin.Stop()
		settle()
		began := time.Now()
		s.wantStatus(http.StatusServiceUnavailable, fmt.Sprint("/at/@", began.Unix()-5, "/a/InRelease"))
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("it took %v", waited)
		}
	})
}

func TestTheRedirectorsOwnAdviceWorks(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"news": "2"}, s.a, s.b)
		s.start()
		s.wantStatus(http.StatusOK, "/-/downloads")
		for _, path := range []string{"/v/", "/v/0/news", "/v/02/news"} {
			if got := s.wantStatus(http.StatusNotFound, path); !strings.Contains(got.body+got.Get("Slipway-Reason"), " /-/latest ") {
				t.Errorf("%s gives %+v", path, got)
			}
		}
	})
}

func TestARecentTimeIsAnsweredThoughTheOriginLacksAMajority(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		settle()
		at := time.Now()
		time.Sleep(2 * checkpoint.LateCommit)
		s.release(s.a, s.b)
		s.ShowImmutable("*.deb") // a checkpoint, for the dates
		settle()
		s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if r.URL.Query().Has("fresh") {
				refuse(w, r, honest)
			} else {
				honest.ServeHTTP(w, r)
			}
		})
		s.wantBody("1", fmt.Sprint("/at/@", at.Unix(), "/a/InRelease"))
	})
}
