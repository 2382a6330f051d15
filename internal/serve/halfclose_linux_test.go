package serve

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/harborline/slipway/internal/base/units"
)

// halfClosed asks for a path, and closes the sending half of the connection, as nc -N and socat do.
func (s *site) halfClosed(path string) net.Conn {
	c := must(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
	must(io.WriteString(c, "GET "+path+" HTTP/1.1\r\nHost: x\r\n\r\n"))
	check(c.(*net.TCPConn).CloseWrite())
	return c
}

func TestAClientThatHalfClosesGetsItsWholeDownload(t *testing.T) {
	for _, limit := range []units.Rate{0, 40e6} {
		s, content := newSite(t, func(c *Config) { c.UploadLimit = limit }), noise(1<<20)
		s.publish(files{"file": content})
		var clients sync.WaitGroup
		for range 20 { // more than a host has turns
			clients.Go(func() {
				c := s.halfClosed("/v/1/file")
				defer c.Close()
				response, err := http.ReadResponse(bufio.NewReader(c), nil) //nolint:bodyclose // its connection is closed
				if err != nil {
					t.Error(err)
				} else if got, err := io.ReadAll(response.Body); string(got) != content {
					t.Errorf("under a limit of %v: %s with %d bytes: %v", limit, response.Status, len(got), err)
				}
			})
		}
		clients.Wait()
	}
}
