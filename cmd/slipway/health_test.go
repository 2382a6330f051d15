package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestHealthGivesTheReasonForA503(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(wire.HeaderReason, "the monthly limit is used up")
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	root := newRoot()
	root.SetArgs([]string{"health", server.URL})
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "the monthly limit is used up") {
		t.Errorf("got %v", err)
	}
}
