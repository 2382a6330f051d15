package wire

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

func noisyObjects(sizes ...int) (objects []object.Object, ids []object.ID) {
	noise := rand.NewChaCha8([32]byte{})
	for _, size := range sizes {
		plain := make([]byte, size)
		_, _ = io.ReadFull(noise, plain)
		objects, ids = append(objects, object.New(plain)), append(ids, object.Sum(plain))
	}
	return objects, ids
}

// The server sends each record only once the client has the one before, so a
// read that waits for more than is due never ends.
func TestEachRecordIsDeliveredWithoutWaitingForMore(t *testing.T) {
	t.Parallel()
	objects, ids := noisyObjects(object.MaxSize, 1, 100<<10, bulkRead, 20<<10, 3)
	for _, framing := range []string{"chunked", "identity", "length", "tls"} {
		t.Run(framing, func(t *testing.T) {
			t.Parallel()
			taken := make(chan struct{}, len(ids))
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				w.Header().Set(HeaderProtocol, Protocol)
				if framing == "identity" {
					w.Header().Set("Transfer-Encoding", framing)
				}
				if framing == "length" {
					var all []byte
					for _, o := range objects {
						all = o.Append(all)
					}
					w.Header().Set("Content-Length", fmt.Sprint(len(all)))
				}
				for _, o := range objects {
					_, _ = w.Write(o.Append(nil))
					_ = http.NewResponseController(w).Flush()
					select {
					case <-taken:
					case <-r.Context().Done():
						return
					}
				}
			}))
			defer server.Close()
			hc := NewHTTPClient()
			if framing == "tls" {
				server.StartTLS()
				hc.Transport.(*http.Transport).TLSHandshakeTimeout = 0
				hc.Transport.(*http.Transport).TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
			} else {
				server.Start()
			}
			inPieces := InPieces(t.Context(), object.MaxSize)
			unhurried := Unhurried(inPieces, 1<<30)                                                                       // far more than will come
			for _, ctx := range []context.Context{t.Context(), t.Context(), inPieces, inPieces, unhurried, t.Context()} { // on one connection
				err := patient(server.URL, hc).Objects(ctx, ids, 0, func(r object.Record) error {
					taken <- struct{}{}
					_, err := r.Verify()
					return err
				})
				if err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestAChunkThatComesInPieces(t *testing.T) {
	t.Parallel()
	objects, ids := noisyObjects(300 << 10)
	record := objects[0].Append(nil)
	for name, c := range map[string]struct {
		sent    int
		hangUp  bool
		want    error
		stalled bool
	}{
		"whole":   {sent: len(record)},
		"cut off": {sent: len(record) / 2, hangUp: true, want: fail.ErrUnavailable},
		"stalled": {sent: len(record) / 2, want: errStalled, stalled: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				conn, _, _ := http.NewResponseController(w).Hijack()
				defer conn.Close()
				fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\n%s: %s\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n", HeaderProtocol, Protocol, len(record))
				for piece := range slices.Chunk(record[:c.sent], 10<<10) {
					time.Sleep(time.Millisecond)
					_, _ = conn.Write(piece)
				}
				if c.sent == len(record) {
					fmt.Fprint(conn, "\r\n0\r\n\r\n")
				} else if !c.hangUp {
					_, _ = bufio.NewReader(conn).ReadByte() // until the client leaves
				}
			}))
			defer server.Close()
			client := patient(server.URL, NewHTTPClient())
			if c.stalled {
				client.stall = 200 * time.Millisecond
			}
			var got []byte
			err := client.Objects(InPieces(t.Context(), object.MaxSize), ids, 0, func(r object.Record) error {
				got = bytes.Clone(r.Data)
				return nil
			})
			if !errors.Is(err, c.want) || errors.Is(err, errStalled) != c.stalled || err == nil && !bytes.Equal(got, objects[0].Plain) {
				t.Fatalf("got %d bytes and %v, want %v", len(got), err, c.want)
			}
		})
	}
}
