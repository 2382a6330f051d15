package fetch

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestBytesCountBeforeTheirReaderIsWoken(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only there do reads wait for more than has come")
	}
	const sent = 100 << 10
	plain := make([]byte, object.MaxSize)
	o := object.New(plain)
	record := o.Append(nil)
	seen := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		// The record is one chunk, as a relay sends it.
		_, _ = fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\n%s: %s\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s", wire.HeaderProtocol, wire.Protocol, len(record), record[:sent])
		<-seen
		_, _ = fmt.Fprintf(conn, "%s\r\n0\r\n\r\n", record[sent:])
	}))
	defer server.Close()
	direct := wire.NewLimitedHTTPClient(0)
	defer direct.CloseIdleConnections()
	source := wire.NewClient(server.URL, &http.Client{Transport: Transport(direct.Transport, 0)})

	m := &meter{pool: NewPool(PoolOptions{}), piece: object.MaxSize}
	ended := make(chan error)
	go func() {
		ctx := wire.InPieces(m.attach(t.Context(), func(time.Duration) {}), m.piece)
		ended <- source.Objects(ctx, []object.ID{o.ID}, time.Second, func(object.Record) error { return nil })
	}()
	for deadline := time.Now().Add(time.Minute); m.progress().Bytes < sent*9/10 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if got := m.progress().Bytes; got < sent*9/10 || got > sent {
		t.Errorf("it has counted %d bytes of %d", got, sent)
	}
	close(seen)
	if err := <-ended; err != nil || m.progress().Bytes != len(record) {
		t.Errorf("in the end it counted %d bytes of %d: %v", m.progress().Bytes, len(record), err)
	}
}
