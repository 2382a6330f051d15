package publish

import (
	"context"
	"iter"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/testrepo"
)

// doubtingOrigin begins every publish with the same doubt.
type doubtingOrigin struct {
	Origin
	doubt control.Doubt
}

func (o *doubtingOrigin) Begin(context.Context) (control.Ticket, error) {
	return control.Ticket{Doubt: new(o.doubt)}, nil
}

func (*doubtingOrigin) Publish(context.Context, control.Request, iter.Seq2[manifest.Change, error]) (control.Outcome, error) {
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
		{1, true, true},
		{1, false, true}, // the first was brief
		{1, false, false},
		{2, false, true}, // perhaps another cluster
	} {
		asked.Store(false)
		leader.doubt = control.Doubt{KeySeq: try.keySeq, Absent: []string{absent.URL}, Recent: try.recent}
		testrepo.Must(origin.Begin(t.Context()))
		_, _ = origin.Publish(t.Context(), control.Request{}, nil)
		if asked.Load() != try.asks {
			t.Errorf("try %d: asked is %v", i+1, asked.Load())
		}
	}
}
