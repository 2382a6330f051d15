package conns

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/serve/uplink"
)

func TestWritesAtOnceKeepTheirPlaceAmongOthers(t *testing.T) {
	want := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	handler := func(w http.ResponseWriter, r *http.Request) {
		c := Of(r.Context())
		c.Admit(r, c.peer, uplink.Relaying, false)
		rest := want
		for _, size := range []int{0, 1, 2047, 4096, 4097, 14_000, 2 << 20} {
			_, _ = w.Write(rest[:40])
			if n, err := c.WriteAtOnce(w, rest[40:40+size]); n != size || err != nil {
				t.Errorf("of %d bytes it wrote %d: %v", size, n, err)
			}
			rest = rest[40+size:]
		}
		_, _ = w.Write(rest)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	port := NewPort(Options{Connections: 1024, HeadMemory: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	serving.Go(func() {
		_ = port.Serve(ctx, listener, http.HandlerFunc(handler), func() time.Duration { return time.Second })
	})
	client := &http.Client{Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	for range 2 { // on one connection
		response, err := client.Get("http://" + listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%d bytes came, or they were wrong: %v", len(got), err)
		}
	}
}
