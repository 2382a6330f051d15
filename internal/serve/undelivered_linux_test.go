package serve

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

func TestATakedownCutsAResponseThatOnlyTheKernelStillHas(t *testing.T) {
	const request = "GET /v/1/%s HTTP/1.1\r\nHost: x\r\nConnection: %s\r\n\r\n"
	for name, requests := range map[string]string{
		"closed":      fmt.Sprintf(request, "bad", "close"),
		"half-closed": fmt.Sprintf(request, "bad", "close"),
		"pipelined":   fmt.Sprintf(request+request, "bad", "keep-alive", "good", "keep-alive"),
	} {
		t.Run(name, func(t *testing.T) {
			s, bad := newSite(t), noise(8000)
			s.publish(files{"bad": bad, "good": "good"})
			narrow := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
				return socket.Control(func(fd uintptr) { check(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)) })
			}}
			c := must(narrow.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
			defer c.Close()
			must(io.WriteString(c, requests))
			if name == "half-closed" {
				check(c.(*net.TCPConn).CloseWrite())
			}
			must(c.Read(make([]byte, 1)))
			time.Sleep(200 * time.Millisecond) // if the responses haven't ended by then, they are cut all the same
			sum := object.Sum([]byte(bad))
			s.order(trust.Order{File: sum, Objects: []object.ID{sum}, Versions: []uint64{1}})
			check(c.SetReadDeadline(time.Now().Add(10 * time.Second)))
			if _, err := io.ReadFull(c, make([]byte, len(bad))); !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("the download ended with %v", err)
			}
		})
	}
}
