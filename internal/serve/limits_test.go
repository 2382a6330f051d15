package serve

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/uplink"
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
	eventually(t, func() bool { return s.server.port.Busy() == 1 })
	s.stop()
	if err := <-ended; !errors.Is(err, fail.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestResponsesNeverWaitForMemory(t *testing.T) {
	s := newSite(t)
	contents := files{"large": noise(1 << 20), "sparse": "\x00" + indexText(9000), "mixed": indexText(1000) + noise(1<<20)}
	s.publish(contents)
	s.exhaustMemory()
	s.wantBody(s.do("/v/1/large"), 200, contents["large"])
	s.wantBody(s.do("/v/1/large", "Range: bytes=70000-"), 206, contents["large"][70000:])
	s.wantBody(s.do("/v/1/sparse"), 200, contents["sparse"])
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
}

// Each of a server's connections could otherwise hold 64 KiB, twice over.
func TestSmallFilesAreHeldOnlyWithinTheirMemory(t *testing.T) {
	s := newSite(t)
	content := noise(smallFile)
	s.publish(files{"f": content})
	var open []string
	for range s.server.MaxConnections {
		c := must(s.server.files.open(t.Context(), s.head, "f"))
		defer s.server.files.close(&c)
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

// net/http sends the end of a response after its handler has returned.
func TestAResponseKeepsItsClassToItsLastByte(t *testing.T) {
	s := newSite(t)
	s.publish(files{"f": "content"})
	s.want(s.do("/watch?after=0"), 200)
	s.stop()
	if sent := s.server.port.Link.SentAs; sent(uplink.Reading) != 0 || sent(uplink.Unproven) == 0 {
		t.Errorf("%d bytes went as a reader's, and %d as an announcement", sent(uplink.Reading), sent(uplink.Unproven))
	}
}
