package conns

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/serve/uplink"
)

func TestADrainFinishesADownloadWhoseClientHasAskedForTheNext(t *testing.T) {
	const size, request = 1 << 20, "GET / HTTP/1.1\r\nHost: x\r\n\r\n"
	port := NewPort(Options{Connections: 100, Logger: slog.New(slog.DiscardHandler)})
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Of(r.Context()).Admit(r, hostNumber(1), uplink.Reading, false)
		_, _ = w.Write(make([]byte, size))
	})
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- port.Serve(ctx, listener, handler, func() time.Duration { return time.Hour }) }()

	client := must(net.Dial("tcp", listener.Addr().String()))
	fmt.Fprint(client, request)
	response := must(http.ReadResponse(bufio.NewReader(client), nil)) //nolint:bodyclose // its connection is closed
	stop()
	for range 10 { // some before the stop has taken effect, and some after
		fmt.Fprint(client, request)
		time.Sleep(10 * time.Millisecond)
	}
	if n, err := io.Copy(io.Discard, response.Body); n != size || err != nil {
		t.Errorf("%d bytes came: %v", n, err)
	}
	must(0, client.Close())
	must(0, <-ended)
}
