package serve

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/object"
)

// pipeline sends requests down one connection in pieces of random size, and
// returns the responses and how many came from the express lane.
func (s *site) pipeline(requests []string, random *rand.Rand) (responses []response, express int) {
	c := must(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
	defer c.Close()
	go func() {
		for rest := strings.Join(requests, ""); rest != ""; {
			n := min(len(rest), 1+random.IntN(3000))
			if _, err := io.WriteString(c, rest[:n]); err != nil {
				return
			}
			rest = rest[n:]
		}
	}()
	in := bufio.NewReader(c)
	for _, request := range requests {
		const expressStart = "HTTP/1.1 200 OK\r\nDate" // net/http puts Date later
		if string(must(in.Peek(len(expressStart)))) == expressStart {
			express++
		}
		responses = append(responses, readResponse(in, request))
	}
	return responses, express
}

// readResponse leaves out the value of Date.
func readResponse(in *bufio.Reader, request string) response {
	resp, err := http.ReadResponse(in, &http.Request{Method: strings.Fields(request)[0]})
	check(err)
	defer resp.Body.Close()
	if _, dated := oneDate(resp.Header["Date"]); dated {
		resp.Header.Set("Date", "valid")
	}
	return response{code: resp.StatusCode, header: resp.Header, body: string(must(io.ReadAll(resp.Body)))}
}

func TestTheExpressLaneChangesNoAnswer(t *testing.T) {
	s := newSite(t)
	s.publish(files{"text": "old"})
	s.publish(files{"text": indexText(10), "a b": noise(40_000), "empty": "", "link": "-> text", "dir/large": noise(100_000), "damaged": "damaged", "index": indexText(2000)})
	s.broken.Store(object.Sum([]byte("damaged")), true)
	request := func(line string, more ...string) string {
		return line + " HTTP/1.1\r\nHost: test\r\n" + strings.Join(more, "\r\n") + strings.Repeat("\r\n", min(len(more), 1)+1)
	}
	plain := []string{
		request("GET /v/1/text"), request("GET /v/2/text", "Accept-Encoding: gzip"), request("HEAD /v/2/text"),
		request("GET /v/2/a%20b", "Connection: Keep-Alive"), request("GET /v/2/empty"), request("GET /v/2/link"),
		request("GET /v/2/absent"), request("HEAD /v/2/dir/%22%FF"), request("GET /v/2/text/x"), request("HEAD /v/2/dir/large"),
		request("GET /v/2/text", "accept-encoding:zStd "), request("HEAD /v/2/text", "Accept-Encoding: br", "Accept-Encoding: zstd"),
		request("GET /v/2/text", "Cache-Control: max-age=0", "If-Range: x"), request("GET /v/2/text", "If-Match: *", "Accept-Encoding: zstd"),
		request("GET /v/2/text", "If-Modified-Since: "+date(1)), request("GET /v/2/dir/large", "if-modified-since: "+date(2)),
		request("GET /v/2/index", "If-None-Match: "+etag(indexText(2000)), "Accept-Encoding: gzip"), request("GET /v/2/absent", "If-None-Match: *"),
	}
	smuggled := request("GET /v/1/text")
	unusual := []string{
		request("GET /v/3/text"), request("GET /v/2/dir"), request("GET /v/2/dir/"), request("GET /v/2/dir/large"),
		request("GET /v/2/damaged"), request("GET /v/2/text?x"), request("GET /latest"), request("GET /v/2/text", "range: bytes=1-2"),
		request("HEAD /v/2/index", "Accept-Encoding: gzip"), request("GET /v/2/text", "If-Unmodified-Since: "+date(1)),
		request("GET /v/2/text", "slipway-protocol: 9"), request("GET /v/2/text", fmt.Sprint("content-LENGTH: ", len(smuggled))) + smuggled,
	}
	random := rand.New(rand.NewPCG(1, 2))
	alone := map[string]response{}
	for _, r := range append(plain, unusual...) {
		responses, _ := s.pipeline([]string{r}, rand.New(rand.NewPCG(3, 4)))
		alone[r] = responses[0]
	}
	for _, r := range plain {
		var out bytes.Buffer
		req, _ := parseExpress([]byte(r))
		if !must(s.server.answerExpress(&out, req, time.Now())) {
			t.Fatalf("the lane did not take %q", r)
		}
		in := bufio.NewReader(&out)
		if diff := cmp.Diff(alone[r], readResponse(in, r), cmp.AllowUnexported(response{})); diff != "" || in.Buffered()+out.Len() > 0 {
			t.Errorf("%q, with %d bytes over:\n%s", r, in.Buffered()+out.Len(), diff)
		}
	}
	var requests []string
	for range 1000 {
		from := plain
		if random.IntN(10) == 0 {
			from = unusual
		}
		requests = append(requests, from[random.IntN(len(from))])
	}
	responses, express := s.pipeline(requests, random)
	for i, got := range responses {
		if want := alone[requests[i]]; got.code != want.code || got.body != want.body || !cmp.Equal(got.header, want.header) {
			t.Fatalf("request %d, %q: got %d, want %d\n%s", i, requests[i], got.code, want.code, cmp.Diff(want.header, got.header))
		}
	}
	if express == 0 {
		t.Error("nothing took the express lane")
	}
	eventually(t, func() bool { return s.server.limits.connections.Load() == 0 })
}

func TestTheExpressLaneHonoursExpiry(t *testing.T) {
	s := newSite(t)
	s.publish(files{"a": "1"})
	s.publish(files{"a": "2"})
	for range 2 * expressAfter {
		s.held.Clear()
		s.wantBody(s.do("/v/1/a"), 200, "1")
		if _, held := s.held.Load(uint64(1)); !held {
			t.Error("a read didn't hold its version")
		}
	}
	check(s.store.Expire(1))
	s.want(s.do("/v/1/a"), 410)
}

func TestAConnectionThatTheLaneCannotHelpSeldomTriesIt(t *testing.T) {
	var opened atomic.Int64 // by either lane
	s := newSite(t, onHold(func(uint64) { opened.Add(1) }))
	s.publish(files{"large": noise(smallFile + 1)})
	const requests = expressAfter << 5
	s.pipeline(slices.Repeat([]string{"GET /v/1/large HTTP/1.1\r\nHost: test\r\n\r\n"}, requests), rand.New(rand.NewPCG(1, 2)))
	if tries := opened.Load() - requests; tries > 5 {
		t.Errorf("it tried %d times", tries)
	}
}

func TestAPanicInTheExpressLaneCostsOneConnection(t *testing.T) {
	s := newSite(t, onHold(func(version uint64) {
		if version == 2 {
			panic("planted")
		}
	}))
	s.publish(files{"a": "1"})
	s.publish(files{"a": "2"})
	for range 2 * expressAfter {
		s.wantBody(s.do("/v/1/a"), 200, "1")
	}
	if got := s.do("/v/2/a"); got.err == nil {
		t.Errorf("got %d", got.code)
	}
	eventually(t, func() bool { return s.server.limits.connections.Load() == 0 })
	s.wantBody(s.do("/v/1/a"), 200, "1")
}

// Whatever the lane takes for a request, net/http must read the same way.
func FuzzExpress(f *testing.F) {
	f.Add([]byte("GET /v/1/a%20b HTTP/1.1\r\nHost: x\r\nAccept-Encoding: gzip\r\nConnection: keep-alive\r\n\r\nGET"))
	f.Add([]byte("HEAD /v/1/a HTTP/1.1\r\nUser-Agent: a\r\nHost: [::1]:80\r\n\r\n"))
	f.Add([]byte("GET /v/1/a HTTP/1.1\r\nhost:x\r\nif-none-match: * \r\nIF-NONE-MATCH:\r\nContent-Lengt: 1\r\nrang: x\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		req, length := parseExpress(data)
		if length == 0 {
			return
		}
		in := bufio.NewReader(bytes.NewReader(data))
		r, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		heeded := maps.Clone(r.Header)
		maps.DeleteFunc(heeded, func(name string, _ []string) bool {
			return name != "Accept-Encoding" && !conditional(http.Header{name: {""}})
		})
		if r.URL.Path != "/v/"+req.rest || (r.Method == http.MethodHead) != req.headOnly || r.ContentLength != 0 || r.Close ||
			!maps.EqualFunc(heeded, req.header, slices.Equal) || r.Header["Range"] != nil || !bytes.Equal(must(io.ReadAll(in)), data[length:]) {
			t.Errorf("took %q for %+v", data, req)
		}
	})
}
