package publish

import (
	"bytes"
	"context"
	"iter"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// doubtingOrigin begins every publish with the same doubt.
type doubtingOrigin struct {
	Origin
	doubt      control.Doubt
	doubtEarly func(control.Doubt)
	shown      []byte // the last request's key list
}

func (o *doubtingOrigin) BeginWith(context.Context, control.Opening) (control.Ticket, error) {
	return control.Ticket{Doubt: new(o.doubt)}, nil
}

func (o *doubtingOrigin) OnDoubt(f func(control.Doubt)) { o.doubtEarly = f }

func (o *doubtingOrigin) Publish(_ context.Context, request control.Request, _ iter.Seq2[manifest.Change, error]) (control.Outcome, error) {
	o.shown = request.KeyList
	return control.Outcome{}, control.ErrIncomplete
}

func TestAPublishThatBeginsAgainDoesNotWaitTwiceForAnAbsentMember(t *testing.T) {
	var asked atomic.Bool
	absent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(true)
		http.NotFound(w, r)
	}))
	defer absent.Close()
	leader := new(doubtingOrigin)
	origin := Fenced(leader, testrepo.Must(testrepo.New(t).Config.Chain()))
	for i, try := range []struct {
		keySeq       uint64
		recent, asks bool
	}{
		{1, false, true},
		{1, false, false},
		{1, true, false},
		{2, false, true}, // perhaps another cluster
		{3, true, true},
	} {
		asked.Store(false)
		leader.doubt = control.Doubt{KeySeq: try.keySeq, Absent: []string{absent.URL}, Recent: try.recent}
		testrepo.Must(origin.BeginNamed(t.Context(), ""))
		_, _ = origin.Publish(t.Context(), control.Request{}, nil)
		if asked.Load() != try.asks {
			t.Errorf("try %d: asked is %v", i+1, asked.Load())
		}
	}
}

// The absent member takes longer to answer than a recent doubt waits.
func TestADoubtThatStopsBeingRecentWaitsOnlyForTheRestOfTheFullTime(t *testing.T) {
	first, rotation := rotatedKeys(t)
	var asked atomic.Int32
	absent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/2") {
			http.NotFound(w, r)
			return
		}
		asked.Add(1)
		time.Sleep(time.Second)
		_, _ = w.Write(rotation)
	}))
	defer absent.Close()
	leader := new(doubtingOrigin)
	origin := Fenced(leader, first)
	publish := func(recent bool) {
		leader.doubt = control.Doubt{KeySeq: 1, Absent: []string{absent.URL}, Recent: recent}
		testrepo.Must(origin.BeginNamed(t.Context(), ""))
		_, _ = origin.Publish(t.Context(), control.Request{}, nil)
	}
	publish(true)
	atFirst := asked.Load()
	publish(true)
	publish(false)
	if !bytes.Equal(leader.shown, rotation) {
		t.Errorf("the leader was shown %q", leader.shown)
	}
	if again := asked.Load() - atFirst; again != 0 {
		t.Errorf("the member was asked %d more times", again)
	}
}

func TestAMemberThatGoesAbsentLaterIsAskedToo(t *testing.T) {
	var asked atomic.Int32
	leader := new(doubtingOrigin)
	origin := Fenced(leader, testrepo.Must(testrepo.New(t).Config.Chain()))
	for range 2 {
		absent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked.Add(1)
			http.NotFound(w, r)
		}))
		defer absent.Close()
		leader.doubt = control.Doubt{KeySeq: 1, Absent: []string{absent.URL}}
		testrepo.Must(origin.BeginNamed(t.Context(), ""))
		_, _ = origin.Publish(t.Context(), control.Request{}, nil)
	}
	if asked.Load() != 2 {
		t.Errorf("%d of two were asked", asked.Load())
	}
}

func TestOnlyTheSameServersFullSilenceDuringAnElectionShortensTheWait(t *testing.T) {
	const never = time.Hour
	first, rotation := rotatedKeys(t)
	for name, try := range map[string]struct {
		firstReply, election, laterReply time.Duration
		otherServer, heard               bool
	}{
		"silent":                             {firstReply: never, election: 3 * time.Second, laterReply: never},
		"recovered since it answered":        {election: 3 * time.Second, laterReply: 1900 * time.Millisecond, heard: true},
		"slow, and answers after the ticket": {firstReply: 1900 * time.Millisecond, election: time.Second, laterReply: 1900 * time.Millisecond, heard: true},
		"silent a while ago":                 {firstReply: never, election: 4 * time.Second, laterReply: 1900 * time.Millisecond, heard: true},
		"another was silent":                 {firstReply: never, election: 3 * time.Second, laterReply: 1900 * time.Millisecond, otherServer: true, heard: true},
	} {
		t.Run(name, func(t *testing.T) {
			testnet.Bubble(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // for the questions that nobody waits for
				var replyAfter atomic.Int64
				absent := serveKeyList(t, rotation, &replyAfter)
				leader := new(doubtingOrigin)
				origin := Fenced(leader, first)
				testrepo.Must(origin.BeginNamed(t.Context(), ""))
				leader.doubt = control.Doubt{KeySeq: 1, Absent: []string{absent}}
				replyAfter.Store(int64(try.firstReply))
				leader.doubtEarly(leader.doubt)
				time.Sleep(try.election)
				replyAfter.Store(int64(try.laterReply))
				if try.otherServer {
					leader.doubt.Absent = []string{leader.doubt.Absent[0] + "/other"}
				}
				testrepo.Must(origin.BeginNamed(t.Context(), ""))
				begun := time.Now()
				_, _ = origin.Publish(t.Context(), control.Request{}, nil)
				if waited := time.Since(begun); bytes.Equal(leader.shown, rotation) != try.heard || (!try.heard && waited > 0) {
					t.Errorf("after %v the leader was shown %q", waited, leader.shown)
				}
			})
		})
	}
}

func TestAServerThatAnswersAfterItsSilenceGetsItsFullTimeAgain(t *testing.T) {
	first, rotation := rotatedKeys(t)
	testnet.Bubble(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the questions that nobody waits for
		var replyAfter atomic.Int64
		leader := new(doubtingOrigin)
		origin := Fenced(leader, first)
		testrepo.Must(origin.BeginNamed(t.Context(), ""))
		leader.doubt = control.Doubt{KeySeq: 1, Absent: []string{serveKeyList(t, rotation, &replyAfter)}}

		replyAfter.Store(int64(time.Hour))
		leader.doubtEarly(leader.doubt)
		time.Sleep(control.AskTimeout + 100*time.Millisecond)
		replyAfter.Store(0)
		leader.doubtEarly(leader.doubt)
		time.Sleep(time.Second)

		replyAfter.Store(int64(1900 * time.Millisecond))
		testrepo.Must(origin.BeginNamed(t.Context(), ""))
		_, _ = origin.Publish(t.Context(), control.Request{}, nil)
		if !bytes.Equal(leader.shown, rotation) {
			t.Errorf("the leader was shown %q", leader.shown)
		}
	})
}

// serveKeyList returns the URL of a server that gives the second key list after a delay, or lacks it while that is zero.
func serveKeyList(t *testing.T, note []byte, replyAfter *atomic.Int64) string {
	listener := testcluster.Network.Listen()
	server := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/2") || replyAfter.Load() == 0 {
			http.NotFound(w, r)
		} else if delay.For(r.Context(), time.Duration(replyAfter.Load())) {
			_, _ = w.Write(note)
		}
	})}
	t.Cleanup(func() { server.Close() })
	go func() { _ = server.Serve(listener) }()
	return "http://" + listener.Addr().String()
}

func rotatedKeys(t *testing.T) (first *trust.Chain, rotation []byte) {
	repo := testrepo.New(t)
	first = testrepo.Must(repo.Config.Chain())
	repo.Rotate()
	repo.Publish(testrepo.Files{"a": ""})
	return first, testrepo.Must(wire.NewClient(repo.Origin.URL, repo.HTTPClient).KeyListOrFence(t.Context(), 2))
}
