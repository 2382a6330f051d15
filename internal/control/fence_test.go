package control_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/control"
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
	if list := doubt.Ask(t.Context(), testrepo.Must(repo.Config.Chain())); list != nil || reached.Load() {
		t.Errorf("got %q; the redirect was followed: %v", list, reached.Load())
	}
}

func TestMirrorsAreAskedThoughTheAbsentMemberCannotBeFound(t *testing.T) {
	var reached atomic.Bool
	mirror := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Store(true) }))
	defer mirror.Close()
	const nameless = "http://no such name"
	doubt := control.Doubt{KeySeq: 1, Members: []string{mirror.URL, nameless}, Absent: []string{nameless}, Mirrors: []string{mirror.URL}}
	doubt.Ask(t.Context(), testrepo.Must(testrepo.New(t).Config.Chain()))
	if !reached.Load() {
		t.Error("a mirror that is as near as the other members was not asked")
	}
}
