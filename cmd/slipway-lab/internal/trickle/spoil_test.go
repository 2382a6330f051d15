package trickle

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"
)

func TestOnlyTheEndOfALongReplyIsSpoilt(t *testing.T) {
	content := make([]byte, 2*honestBytes)
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(content) }))
	defer mirror.Close()
	target, _ := url.Parse(mirror.URL)
	for name, handler := range map[string]func(*url.URL, []string) http.Handler{"withholder": Withholder, "liar": Liar} {
		proxy := httptest.NewServer(handler(target, []string{"/objects"}))
		response, err := http.Get(proxy.URL + "/objects")
		if err != nil {
			t.Fatal(err)
		}
		start, _ := io.ReadAll(io.LimitReader(response.Body, honestBytes))
		time.AfterFunc(100*time.Millisecond, proxy.CloseClientConnections)
		rest, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if !bytes.Equal(start, content[:honestBytes]) || bytes.Equal(rest, content[honestBytes:]) {
			t.Errorf("the %s spoilt the start, or not the rest", name)
		}
		proxy.Close()
	}
}
