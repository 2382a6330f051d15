package wire

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func TestAReplyWithAHugeHeadIsRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for i := range 10_000 {
			w.Header().Set("X"+strconv.Itoa(i), "y")
		}
	}))
	defer server.Close()
	if _, err := NewClient(server.URL, NewHTTPClient()).Mirrors(t.Context()); !errors.Is(err, fail.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}
