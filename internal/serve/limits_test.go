package serve

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/testnet"
	"github.com/harborline/slipway/internal/wire"
)

// eventually waits for the server to reach a state that nothing announces.
func eventually(t *testing.T, reached func() bool) {
	t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !reached(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the state was never reached")
		}
	}
}

func TestStoppingEndsLongPolls(t *testing.T) {
	s := newSite(t)
	ended := make(chan error)
	go func() { _, err := s.client.Watch(t.Context(), wire.Watch{}); ended <- err }()
	eventually(t, func() bool { return s.server.limits.conns.allBusy() == 1 })
	s.stop()
	if err := <-ended; !errors.Is(err, fail.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAReaderThatStopsIsCut(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		testnet.Bubble(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer far.Close()
			l := newLimits(8, false)
			c := newConn(near, l, newUplink(l.conns, 0, nil))
			defer c.uplink.stop()
			pause, patience := writePatience-writeCheck-time.Second, writePatience
			if crowded {
				l.conns.busy[reading].Store(8)
				pause, patience = writeCheck-time.Second, writeCheck
			}
			const taken = 100
			go func() {
				for range taken {
					time.Sleep(pause)
					must(far.Read(make([]byte, 1)))
				}
			}()
			start := time.Now()
			n, err := c.Write(make([]byte, 2*taken))
			if silence := time.Since(start) - taken*pause; n != taken || !errors.Is(err, os.ErrDeadlineExceeded) || silence < patience || silence > patience+writeCheck {
				t.Errorf("crowded %v: cut after %d bytes and %v of silence: %v", crowded, n, silence, err)
			}
		})
	}
}

func TestResponsesNeverWaitForMemory(t *testing.T) {
	s := newSite(t)
	contents := files{"large": noise(1 << 20), "mixed": indexText(1000) + noise(1<<20)}
	s.publish(contents)
	// Slow clients hold all that there is.
	l := s.server.limits
	for _, pool := range []*semaphore.Weighted{l.memory, l.buffers, l.earlyChunks} {
		for n := int64(1 << 30); n > 0; n /= 2 {
			pool.TryAcquire(n)
		}
	}
	s.wantBody(s.do("/v/1/large"), 200, contents["large"])
	s.wantBody(s.do("/v/1/large", "Range: bytes=70000-"), 206, contents["large"][70000:])
	compressed := s.want(s.do("/v/1/mixed", "Accept-Encoding: gzip"), 200, "Content-Encoding: gzip").body
	if decodeFirst("gzip", compressed) != contents["mixed"] {
		t.Error("gzip changed the file")
	}
	ids := []object.ID{object.Sum([]byte("absent"))}
	for _, chunk := range s.chunks("large") {
		ids = append(ids, chunk.ID)
	}
	s.wantBody(s.do("/objects/"+ids[1].String()), 200, contents["large"][:s.chunks("large")[0].Size])
	verified := 0
	check(s.client.Objects(t.Context(), ids, 0, func(rec object.Record) error {
		if rec.Codec != object.Missing {
			verified += must(rec.Verify()).Size
		}
		return nil
	}))
	if verified != len(contents["large"]) {
		t.Errorf("the batch held %d bytes", verified)
	}

	reads := 0
	err := l.send(t.Context(), bufio.NewWriterSize(io.Discard, 16), func([]byte) ([]byte, error) {
		reads++
		return fmt.Appendf(nil, "%-100d", reads), nil
	})
	if !errors.Is(err, errContentChanged) {
		t.Errorf("content that changed between reads: %v", err)
	}
}

// Each of a server's connections could otherwise hold 64 KiB, twice over.
func TestSmallFilesAreHeldOnlyWithinTheirMemory(t *testing.T) {
	s := newSite(t)
	content := noise(smallFile)
	s.publish(files{"f": content})
	var open []string
	for range s.server.MaxConnections {
		c := must(s.server.open(t.Context(), s.head, "f"))
		defer s.server.close(&c)
		open = append(open, string(c.plain))
	}
	if held := len(strings.Join(open, "")); held == 0 || held > 4<<20 {
		t.Errorf("the responses hold %d bytes", held)
	}
	s.wantBody(s.do("/v/1/f"), 200, content)
	s.wantBody(s.do("/v/1/f", "Range: bytes=5-9"), 206, content[5:10])
}

func TestACrowdOfDownloadsGetsExactBytes(t *testing.T) {
	s := newSite(t)
	content := indexText(1000) + noise(600_000)
	s.publish(files{"f": content})
	s.server.limits.writing.Add(int64(s.server.MaxConnections))
	for range 3 { // from the store, and then the cache
		s.wantBody(s.do("/v/1/f"), 200, content)
	}
}
