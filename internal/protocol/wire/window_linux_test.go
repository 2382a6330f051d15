package wire

import (
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/base/units"
)

// What a connection's buffer takes arrives at the link's full speed, whatever the limit.
func TestADownloadLimitKeepsNewWindowsNarrow(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	buffer := func(limit units.Rate) (bytes int) {
		conn, err := NewLimitedHTTPClient(limit).Transport.(*http.Transport).DialContext(t.Context(), "tcp", ln.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_ = conn.(*coalescedConn).raw.Control(func(fd uintptr) {
			bytes, _ = syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF)
		})
		return bytes
	}
	limited, free := buffer(125_000), buffer(0)
	if free < wideWindow {
		t.Skip("this kernel doesn't widen windows")
	}
	if limited >= free {
		t.Errorf("a buffer of %d bytes at 1 Mbit/s, and of %d with no limit", limited, free)
	}
}
