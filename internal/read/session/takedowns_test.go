package session

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// erase leaves a server with no content to give.
func erase(s *testrepo.Server) { s.Break(erased) }

func erased(w http.ResponseWriter, r *http.Request, honest http.Handler) {
	switch {
	case r.URL.Path == wire.PathObjects:
		w.Header().Set(wire.HeaderProtocol, wire.Protocol)
		for _, id := range must(wire.ParseIDs(must(io.ReadAll(r.Body)))) {
			_, _ = w.Write(object.Record{ID: id, Codec: object.Missing}.Append(nil)) // the client has left
		}
	case r.Method == http.MethodPost:
		w.WriteHeader(http.StatusNotFound)
	default:
		honest.ServeHTTP(w, r)
	}
}

func TestPrefetchLeavesATakenDownFileToItsRead(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		bad := testrepo.Binary(1, 3<<20)
		repo.Publish(files{"good": "fine", "bad": bad})
		repo.TakeDown(bad, false)
		s := pin(t, open(t, repo), 1)
		must(s, s.Prefetch(t.Context(), []string{"good"}))
		must(s.Resolve(t.Context(), "bad"))
		erase(repo.Origin)
		if err := s.Prefetch(t.Context(), []string{"good", "bad"}); err != nil {
			t.Errorf("the prefetch: %v", err)
		}
		if _, err := read(t, s, "bad"); !errors.Is(err, fail.ErrTakenDown) {
			t.Errorf("the read: %v", err)
		}
	})
}

func TestAnErasedFileSaysSoThroughANewerSymlink(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"1.0/pkg": "bad"})
		repo.TakeDown("bad", true)
		repo.Publish(files{"stable": "-> 1.0"})
		s := pin(t, open(t, repo), 2)
		must(s.Resolve(t.Context(), "stable/pkg"))
		erase(repo.Origin)
		if _, err := read(t, s, "stable/pkg"); !errors.Is(err, fail.ErrTakenDown) {
			t.Errorf("the read: %v", err)
		}
	})
}

func TestAFalseHintOfAnOrderCostsLittle(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		liar, honest := repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"f": "1"}, liar, honest)
		liar.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			w.Header().Set(wire.HeaderTakedowns, "99")
			on("/takedowns", hang)(w, r, honest)
		})
		s := pin(t, open(t, repo, liar, honest), 1)
		start := time.Now()
		wantFile(t, s, "f", "1")
		if took := time.Since(start); took > 2*hedge.Delay {
			t.Errorf("the read took %v", took)
		}
	})
}

func TestAnOrderThatIsSlowToComeIsWaitedFor(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"f": "bad"})
		r := open(t, repo)
		s := pin(t, r, 1, "f")
		wantFile(t, s, "f", "bad")
		repo.TakeDown("bad", false)
		repo.Origin.Break(on("/takedowns", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			time.Sleep(hedge.Timeout / 2)
			honest.ServeHTTP(w, r)
		}))
		pin(t, r, 1)
		if _, err := read(t, s, "f"); !errors.Is(err, fail.ErrTakenDown) {
			t.Errorf("the read: %v", err)
		}
	})
}

func TestAFileThatIsNewerThanItsOrderIsNotRefusedOnOldWord(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"bad": "content"})
		repo.TakeDown("content", false)
		r := open(t, repo, repo.Origin)
		wantKind(t, second(read(t, pin(t, r, 1), "bad")), fail.ErrTakenDown)
		repo.TakeDown("content", true)
		repo.Publish(files{"restored": "content"})
		repo.Origin.Break(on("/takedowns", answer(http.StatusBadGateway)))
		s := pin(t, r, 2)
		wantKind(t, second(read(t, s, "restored")), fail.ErrUnavailable)
		repo.Origin.Break(nil)
		wantFile(t, s, "restored", "content")
	})
}

func TestAReadThatATakedownOverlapsSaysSo(t *testing.T) {
	for name, faults := range map[string]struct{ knowing, other testrepo.Fault }{
		"beside a frozen server":             {erased, hang},
		"beside one that knows of no orders": {erasedWith(slowToAnswer), erased},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, repo *testrepo.Repo) {
				other := repo.NewMirror()
				bad := testrepo.Binary(1, 3<<20)
				repo.Publish(files{"bad": bad}, other)
				s := pin(t, open(t, repo, repo.Origin, other), 1)
				must(s.Resolve(t.Context(), "bad"))
				repo.TakeDown(bad, false)
				repo.Origin.Break(faults.knowing)
				other.Break(faults.other)
				wantKind(t, second(read(t, s, "bad")), fail.ErrTakenDown)
			})
		})
	}
}

func TestAFailedReadLooksPastOrdersThatDontExplainIt(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		late := repo.NewMirror()
		bad := testrepo.Binary(1, 3<<20)
		repo.Publish(files{"bad": bad, "other": "other"}, late)
		s := pin(t, open(t, repo, late, repo.Origin), 1)
		must(s.Resolve(t.Context(), "bad"))
		repo.TakeDown("other", false)
		witness := open(t, repo, repo.Origin)
		witness.AskForTakedowns(t.Context())
		repo.TakeDown(bad, false)
		late.Break(erasedWith(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Header().Set(wire.HeaderProtocol, wire.Protocol)
			must(w.Write(witness.SavedTakedowns()))
		}))
		repo.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			w.Header().Set(wire.HeaderTakedowns, fmt.Sprint(witness.KnownTakedowns().Serial+1))
			erasedWith(slowToAnswer)(w, r, honest)
		})
		wantKind(t, second(read(t, s, "bad")), fail.ErrTakenDown)
	})
}

func slowToAnswer(w http.ResponseWriter, r *http.Request, honest http.Handler) {
	time.Sleep(hedge.Timeout / 2)
	honest.ServeHTTP(w, r)
}

// erasedWith is erased, with another fault for requests for the orders.
func erasedWith(orders testrepo.Fault) testrepo.Fault {
	return func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		on("/takedowns", orders)(w, r, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { erased(w, r, honest) }))
	}
}
