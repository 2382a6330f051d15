package control_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAMirrorCannotRedirectTheQuestionOfARecovery(t *testing.T) {
	var reached atomic.Bool
	service := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Store(true) }))
	defer service.Close()
	// The unspecified address leads to this host, and is refused from any origin.
	mirror := httptest.NewServer(http.RedirectHandler(strings.Replace(service.URL, "127.0.0.1", "0.0.0.0", 1)+"/keys/2", http.StatusFound))
	defer mirror.Close()
	repo := testrepo.New(t)
	doubt := control.Doubt{KeySeq: 1, Absent: []string{"http://127.0.0.1:1"}, Mirrors: []string{mirror.URL}}
	if list := control.Asker(testrepo.Must(repo.Config.Chain()))(t.Context(), doubt); list != nil || reached.Load() {
		t.Errorf("got %q; the redirect was followed: %v", list, reached.Load())
	}
}

func TestMirrorsAreAskedThoughTheAbsentMemberCannotBeFound(t *testing.T) {
	var reached atomic.Bool
	mirror := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Store(true) }))
	defer mirror.Close()
	const nameless = "http://no such name"
	doubt := control.Doubt{KeySeq: 1, Members: []string{mirror.URL, nameless}, Absent: []string{nameless}, Mirrors: []string{mirror.URL}}
	control.Asker(testrepo.Must(testrepo.New(t).Config.Chain()))(t.Context(), doubt)
	if !reached.Load() {
		t.Error("a mirror that is as near as the other members was not asked")
	}
}

func TestOnlyAServersOwnRecentSilenceShortensTheWait(t *testing.T) {
	const never, slowly = time.Hour, 1900 * time.Millisecond
	first, rotation := rotatedKeys(t)
	for name, try := range map[string]struct {
		firstReply, pause, laterReply time.Duration
		recent, otherServer, heard    bool
	}{
		"silent":                      {firstReply: never, pause: time.Second, laterReply: never},
		"recovered since it answered": {laterReply: slowly, heard: true},
		"too slow for a recent doubt": {firstReply: slowly, recent: true, laterReply: never, heard: true},
		"silent a while ago":          {firstReply: never, pause: 2 * time.Second, laterReply: slowly, heard: true},
		"another was silent":          {firstReply: never, laterReply: slowly, otherServer: true, heard: true},
	} {
		t.Run(name, func(t *testing.T) {
			testnet.Bubble(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // for the questions that nobody waits for
				var replyAfter atomic.Int64
				absent := serveKeyList(t, rotation, &replyAfter)
				ask := control.Asker(first)
				replyAfter.Store(int64(try.firstReply))
				ask(t.Context(), control.Doubt{KeySeq: 1, Absent: []string{absent}, Recent: try.recent})
				time.Sleep(try.pause)
				replyAfter.Store(int64(try.laterReply))
				if try.otherServer {
					absent += "/other"
				}
				begun := time.Now()
				got := ask(t.Context(), control.Doubt{KeySeq: 1, Absent: []string{absent}})
				if waited := time.Since(begun); bytes.Equal(got, rotation) != try.heard || (!try.heard && waited > 0) {
					t.Errorf("after %v it has %q", waited, got)
				}
			})
		})
	}
}

func TestAServerThatAnswersAfterItsSilenceGetsItsFullTimeAgain(t *testing.T) {
	first, rotation := rotatedKeys(t)
	testnet.Bubble(t, func(t *testing.T) {
		var replyAfter atomic.Int64
		ask, doubt := control.Asker(first), control.Doubt{KeySeq: 1, Absent: []string{serveKeyList(t, rotation, &replyAfter)}}
		var got []byte
		for _, after := range []time.Duration{time.Hour, 0, 1900 * time.Millisecond} {
			replyAfter.Store(int64(after))
			got = ask(t.Context(), doubt)
			time.Sleep(100 * time.Millisecond)
		}
		if !bytes.Equal(got, rotation) {
			t.Errorf("it has %q", got)
		}
	})
}

func TestARecoveredOriginIsHeardOverADistantLink(t *testing.T) {
	first, rotation := rotatedKeys(t)
	testnet.Bubble(t, func(t *testing.T) {
		var replyAfter atomic.Int64
		replyAfter.Store(int64(1900 * time.Millisecond))
		if control.Asker(first)(t.Context(), control.Doubt{KeySeq: 1, Absent: []string{serveKeyList(t, rotation, &replyAfter)}}) == nil {
			t.Error("its silence was taken for no recovery")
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
