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
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/wire"
)

// doubtingOrigin begins every publish with the same doubt.
type doubtingOrigin struct {
	Origin
	doubt control.Doubt
	shown []byte // the last request's key list
}

func (o *doubtingOrigin) BeginWith(context.Context, control.Opening) (control.Ticket, error) {
	return control.Ticket{Doubt: new(o.doubt)}, nil
}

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
	repo := testrepo.New(t)
	first := testrepo.Must(repo.Config.Chain())
	repo.Rotate()
	repo.Publish(testrepo.Files{"a": ""})
	rotation := testrepo.Must(wire.NewClient(repo.Origin.URL, repo.HTTPClient).KeyListOrFence(t.Context(), 2))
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
