package serve

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/copies"
	"github.com/harborline/slipway/internal/serve/uplink"
)

// everyWay runs a test for each way in which stored bytes reach a socket.
func everyWay(t *testing.T, test func(*testing.T, *site)) {
	t.Run("from the pack", func(t *testing.T) { test(t, newSite(t)) })
	t.Run("under TLS", func(t *testing.T) { test(t, newSite(t, withTLS)) })
	t.Run("under TLS with no memory or disk", func(t *testing.T) {
		s := newSite(t, withTLS, func(c *Config) { c.ScratchDir = "" })
		s.exhaustMemory()
		test(t, s)
	})
}

// exhaustMemory stands for slow clients that hold all there is.
func (s *site) exhaustMemory() {
	for _, pool := range []*semaphore.Weighted{s.server.limits.memory, s.server.limits.buffers} {
		for n := int64(1 << 30); n > 0; n /= 2 {
			pool.TryAcquire(n)
		}
	}
}

func withTLS(c *Config) { c.HTTPS = true }

// begin starts a download, and reads none of it.
func (s *site) begin(path string) io.Reader {
	resp, err := narrowClient.Get(s.url + path)
	check(err)
	s.t.Cleanup(func() { _ = resp.Body.Close() })
	return resp.Body
}

// narrowClient has a receive buffer of a fixed size. Linux would let one grow to 32 MiB.
var narrowClient = &http.Client{Transport: &http.Transport{
	DisableCompression: true,
	TLSClientConfig:    &tls.Config{InsecureSkipVerify: true},
	DialContext: (&net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { check(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1<<20)) })
	}}).DialContext,
}}

// pastBuffers is more than a server's socket and narrowClient's hold.
const pastBuffers = 24 << 20

func TestRangesAndObjectsAreExact(t *testing.T) {
	everyWay(t, func(_ *testing.T, s *site) {
		content := noise(1<<20) + indexText(9000)
		s.publish(files{"f": content})
		random := rand.New(rand.NewPCG(1, 2))
		for range 50 {
			from := random.IntN(len(content))
			to := from + 1 + random.IntN(len(content)-from)>>random.IntN(10)
			s.wantBody(s.do("/v/1/f", fmt.Sprintf("Range: bytes=%d-%d", from, to-1)), 206, content[from:to])
		}
		for _, chunk := range s.chunks("f") {
			s.wantBody(s.do("/objects/"+chunk.ID.String()), 200, content[chunk.Offset:][:chunk.Size])
		}
	})
}

func TestAnyChunksMayLackAPlainCopy(t *testing.T) {
	s := newSite(t)
	content := indexText(30000)
	s.publish(files{"f": content})
	random, cache := rand.New(rand.NewPCG(1, 2)), s.server.reader.copies
	for range 100 {
		cache.Clear()
		for _, chunk := range s.chunks("f") {
			if ticket, _ := cache.Admit(0); random.IntN(3) > 0 {
				plain := []byte(content[chunk.Offset:][:chunk.Size])
				checked, _ := copies.Check(chunk, plain)
				cache.Add(ticket, []copies.Checked{checked}, plain)
			}
		}
		from := random.IntN(len(content))
		to := from + 1 + random.IntN(len(content)-from)
		s.wantBody(s.do("/v/1/f", fmt.Sprintf("Range: bytes=%d-%d", from, to-1)), 206, content[from:to])
	}
}

func TestAConnectionOutlastsADownloadFromThePacks(t *testing.T) {
	s := newSite(t)
	content := noise(1 << 20)
	s.publish(files{"f": content})
	c := s.dial()
	fmt.Fprint(c, strings.Repeat("GET /v/1/f HTTP/1.1\r\nHost: x\r\n\r\n", 2))
	in := bufio.NewReader(c)
	for range 2 {
		resp, err := http.ReadResponse(in, nil)
		if err != nil || string(must(io.ReadAll(resp.Body))) != content {
			t.Fatalf("a download failed: %v", err)
		}
		check(resp.Body.Close())
	}
}

func TestEachResponseChecksItsFramesAfresh(t *testing.T) {
	everyWay(t, func(t *testing.T, s *site) {
		content := noise(pastBuffers)
		s.publish(files{"f": content})
		for range 3 {
			s.wantBody(s.do("/v/1/f"), 200, content)
		}
		underWay := s.begin("/v/1/f")
		chunks := s.chunks("f")
		last := chunks[len(chunks)-1]
		s.damage(last.ID)
		if got, err := io.ReadAll(underWay); err == nil || !strings.HasPrefix(content[:last.Offset], string(got)) {
			t.Errorf("got %d bytes, %v", len(got), err)
		}
		s.want(s.do("/v/1/f", "Range: bytes=-1"), 503)
	})
}

// Bad memory may change an object after it was hashed, and before its frame got a CRC.
func (s *site) publishWithWrongChunk(content string) (right object.Object) {
	chunks := 0
	must(manifest.BuildFile(strings.NewReader(content), func(o object.Object) error {
		if chunks++; chunks == 3 {
			right = object.New(slices.Clone(o.Plain))
			o = object.New(append([]byte{^o.Plain[0]}, o.Plain[1:]...)).Compress()
			o.ID = right.ID
			o.CRC = o.Checksum() // as an earlier release could have stored it
		}
		return s.put(o)
	}))
	s.publish(files{"f": content})
	return right
}

func TestAChunkThatHasFailedItsHashIsNotSentForItsCRC(t *testing.T) {
	s := newSite(t)
	content := noise(2 << 20)
	right := s.publishWithWrongChunk(content)
	if _, err := s.store.Get(t.Context(), right.ID); err == nil {
		t.Fatal("the chunk is sound")
	}
	if got := s.do("/v/1/f"); got.err == nil || !strings.HasPrefix(content, got.body) {
		t.Errorf("got %d bytes, %v", len(got.body), got.err)
	}
	if got := s.do("/objects/" + right.ID.String()); got.code != 503 {
		t.Errorf("the chunk alone gave %d", got.code)
	}
	check(s.put(right))
	if got := s.do("/v/1/f"); got.body != content {
		t.Errorf("the repair went unheeded: %v", got.err)
	}
}

func TestNoPlainCopyIsMadeOfAWrongChunk(t *testing.T) {
	s := newSite(t)
	content := indexText(20000)
	right := s.publishWithWrongChunk(content)
	if got := s.do("/v/1/f"); got.err == nil || !strings.HasPrefix(content, got.body) {
		t.Errorf("got %d bytes, %v", len(got.body), got.err)
	}
	check(s.put(right))
	if got := s.do("/v/1/f"); got.body != content {
		t.Errorf("the repair went unheeded: %v", got.err)
	}
}

func TestADownloadOutlastsItsPacksAndKeepsNone(t *testing.T) {
	everyWay(t, func(t *testing.T, s *site) {
		content := noise(pastBuffers)
		// Every pack is half garbage, and so is compacted.
		must(manifest.BuildFile(strings.NewReader(content), func(o object.Object) error {
			garbage := slices.Clone(o.Plain)
			slices.Reverse(garbage)
			return errors.Join(s.put(o), s.put(object.New(garbage)))
		}))
		s.publish(files{"f": content})
		check(s.store.Release("test"))
		underWay := s.begin("/v/1/f")
		check(s.store.Collect(t.Context()))
		if size := s.store.Stats().DiskBytes; size > pastBuffers*5/4 {
			t.Errorf("the store still has %d bytes", size)
		}
		for _, fd := range must(filepath.Glob("/proc/self/fd/*")) {
			if path, _ := os.Readlink(fd); strings.HasPrefix(path, s.dir) && strings.HasSuffix(path, ".pack (deleted)") {
				t.Errorf("%s is open", path)
			}
		}
		if got, err := io.ReadAll(underWay); string(got) != content || err != nil {
			t.Errorf("got %d bytes, %v", len(got), err)
		}
	})
}

// The kernel must not be given the pack's own pages, and a frame's second reading needs a check too.
func TestDamageAfterAFramesCheckReachesNoClient(t *testing.T) {
	for _, size := range []int{500_000, pastBuffers} {
		everyWay(t, func(t *testing.T, s *site) {
			content := noise(size)
			s.publish(files{"f": content})
			underWay := s.begin("/v/1/f")
			for sent, link := uint64(0), s.server.port.Link; sent != link.SentAs(uplink.Reading); time.Sleep(100 * time.Millisecond) {
				sent = link.SentAs(uplink.Reading)
			}
			for _, path := range must(filepath.Glob(filepath.Join(s.dir, "packs", "*"))) {
				pack := must(os.OpenFile(path, os.O_WRONLY, 0))
				must(pack.Write(make([]byte, must(pack.Stat()).Size())))
				check(pack.Close())
			}
			if got, err := io.ReadAll(underWay); !strings.HasPrefix(content, string(got)) {
				t.Errorf("got wrong bytes among %d, and then %v", len(got), err)
			}
		})
	}
}

func TestARecordThatARepairRecodesMidwayIsCutOff(t *testing.T) {
	s := newSite(t)
	s.exhaustMemory()
	o := object.New([]byte(indexText(3000)))
	check(s.put(o))
	repair := sync.OnceFunc(func() {
		s.damage(o.ID)
		_, _ = s.store.Get(t.Context(), o.ID)
		check(errors.Join(s.store.Put(o), s.store.Collect(t.Context())))
	})
	out := bufio.NewWriter(onWrite(repair))
	_, err := s.server.reader.bufferedSender(t.Context(), &reply{}, out).sendRecord(o.ID, wholeRecord, func(int) {})
	if !errors.Is(err, errContentChanged) {
		t.Errorf("got %v", err)
	}
}

// onWrite is a writer that only calls itself.
type onWrite func()

func (call onWrite) Write(p []byte) (int, error) {
	call()
	return len(p), nil
}

func TestATakedownCutsItsOwnDownloadsBeforeItIsReported(t *testing.T) {
	everyWay(t, func(t *testing.T, s *site) {
		both := noise(2 * pastBuffers)
		s.publish(files{"bad": both[:pastBuffers], "good": both[pastBuffers:]})
		var ids []byte
		for _, chunk := range s.chunks("bad") {
			ids = append(ids, chunk.ID[:]...)
		}
		batch, err := narrowClient.Post(s.url+wire.PathObjects, "", bytes.NewReader(ids))
		check(err)
		defer batch.Body.Close()
		bad, good := s.begin("/v/1/bad"), s.begin("/v/1/good")
		entry := must(s.tree().Lookup(t.Context(), "bad"))
		s.takeDown(trust.Order{File: entry.Sum, Objects: []object.ID{entry.Tree}, Versions: []uint64{1}})
		// A reset shows that the kernel dropped what it had, too.
		if _, err := io.ReadAll(bad); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the download ended with %v", err)
		}
		if got, _ := io.ReadAll(batch.Body); len(got) >= pastBuffers {
			t.Error("the batch was completed")
		}
		if got, err := io.ReadAll(good); string(got) != both[pastBuffers:] || err != nil {
			t.Errorf("another file gave %d bytes, %v", len(got), err)
		}
	})
}

// An earlier order's erasure may take hours.
func TestATakedownCutsDownloadsBeforeItsErasureBegins(t *testing.T) {
	s := newSite(t)
	s.publish(files{"bad": noise(pastBuffers)})
	underWay := s.begin("/v/1/bad")
	entry := must(s.tree().Lookup(t.Context(), "bad"))
	s.order(trust.Order{File: entry.Sum, Objects: []object.ID{entry.Tree}, Versions: []uint64{1}})
	if _, err := io.ReadAll(underWay); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the download ended with %v", err)
	}
}

func TestADownloadOutlastsItsPlainCopiesAndATakedownDropsThem(t *testing.T) {
	s := newSite(t)
	content := indexText(pastBuffers / 100)
	s.publish(files{"index": content, "bad": "bad"})
	s.wantBody(s.do("/v/1/index"), 200, content)
	first := s.chunks("index")[0].ID
	if !s.server.reader.copies.Has(first) {
		t.Fatal("no copy was made")
	}
	underWay := s.begin("/v/1/index")
	bad := object.Sum([]byte("bad"))
	s.takeDown(trust.Order{File: bad, Objects: []object.ID{bad}, Versions: []uint64{1}})
	if got, err := io.ReadAll(underWay); string(got) != content || s.server.reader.copies.Has(first) {
		t.Errorf("got %d bytes, %v, or the copies stayed", len(got), err)
	}
}

func TestAStopLetsDownloadsFinishForItsTime(t *testing.T) {
	for drain, finishes := range map[time.Duration]bool{time.Hour: true, time.Millisecond: false} {
		s := newSite(t, func(c *Config) { c.Drain = drain })
		s.publish(files{"f": noise(pastBuffers)})
		s.dial() // a connection with no request holds nothing up
		underWay := s.begin("/v/1/f")
		go s.stop()
		<-s.server.stopping.Done()
		if !finishes {
			s.stop()
		}
		if _, err := io.ReadAll(underWay); (err == nil) != finishes {
			t.Errorf("with %v it ended with %v", drain, err)
		}
	}
}

func TestPlainHTTPIsToldToUseHTTPS(t *testing.T) {
	s := newSite(t, withTLS)
	s.url = strings.Replace(s.url, "https", "http", 1)
	s.wantBody(s.do("/latest"), 400, "this port speaks HTTPS\n")
}

func TestMemoryAndOpenFilesDecideTheConnections(t *testing.T) {
	for _, c := range []struct {
		memory      units.Bytes
		files, want int
	}{{0, 1024, 576}, {0, 256, 144}, {0, 1 << 20, 2560}, {2e9, 20_000, 19_398}, {2e9, 1 << 20, 24_414}} {
		if got := sizeWithin(Config{Memory: c.memory}, c.files).connections; got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestABoundOnTheCacheLeavesTheConnectionsTheirRoom(t *testing.T) {
	free, bound := sizeWithin(Config{Memory: 600 << 20}, 1<<20), sizeWithin(Config{Memory: 600 << 20, MostCached: 96 << 20}, 1<<20)
	if bound.cacheRoom(0) != 96<<20 || bound.cacheRoom(2000) != 96<<20 || bound.cacheRoom(6000) != free.cacheRoom(6000) || bound.connections != free.connections {
		t.Errorf("got %+v", bound)
	}
}
