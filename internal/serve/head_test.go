package serve

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
)

func (s *site) dial() net.Conn {
	c := must(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestPipelinedRequestsAreAllAnswered(t *testing.T) {
	s := newSite(t)
	s.publish(files{"f": "content"})
	const pair = "GET /v/1/f HTTP/1.1\r\nHost: x\r\n\r\nGET /v/1/f HTTP/1.1\r\nHost: x\r\nContent-Length: 4\r\n\r\n\r\n\r\n"
	c := s.dial()
	go fmt.Fprint(c, strings.Repeat(pair, 200))
	in := bufio.NewReader(c)
	for range 400 {
		resp, err := http.ReadResponse(in, nil)
		check(err)
		if got := must(io.ReadAll(resp.Body)); string(got) != "content" {
			t.Fatalf("got %s, %q", resp.Status, got)
		}
		check(resp.Body.Close())
	}
}
