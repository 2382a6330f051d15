package serve

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/format/object"
)

// RFC 9110 §8.6 and §9.3.2.
func TestHeadDescribesWhatGetWouldSend(t *testing.T) {
	s := newSite(t)
	s.publish(files{"recipe": indexText(20), "index": indexText(5000)})
	for _, path := range []string{"/v/1/recipe", "/v/1/index", "/v/1/"} {
		for _, accept := range []string{"identity", "zstd", "gzip"} {
			get, head := s.do(path, "Accept-Encoding: "+accept), s.do("HEAD "+path, "Accept-Encoding: "+accept)
			get.header.Del("Date")
			head.header.Del("Date")
			if head.header["Content-Length"] == nil { // which it may leave out
				get.header.Del("Content-Length")
			}
			if diff := cmp.Diff(get.header, head.header); diff != "" {
				t.Errorf("%s under %s:\n%s", path, accept, diff)
			}
		}
	}
}

// RFC 9110 §8.4.1.3 and §12.5.3.
func TestTheHeaviestCodingWins(t *testing.T) {
	s := newSite(t)
	s.publish(files{"index": indexText(5000)})
	for accept, coding := range map[string]string{
		"gzip, zstd": "gzip", "zstd;q=0.2, gzip ; Q=0.3": "gzip", "x-gzip": "gzip", "gzip;q=0.5, identity": "", "gzip, identity": "gzip", "gzip;q=x": "", "br": "",
	} {
		s.want(s.do("/v/1/index", "Accept-Encoding: "+accept), 200, "Content-Encoding: "+coding)
	}
}

// RFC 9110 §13.
func TestEveryResourceWeighsPreconditions(t *testing.T) {
	s := newSite(t)
	s.publish(files{"a": "1"})
	for _, path := range []string{"/v/1/a", "/v/1/", "/objects/" + object.Sum([]byte("1")).String(), "/roots/1", "/keys/1", "/latest", "/"} {
		plain := s.want(s.do(path, "If-Match: *", `If-None-Match: "x,*,y"`), 200)
		s.wantBody(s.do(path, "If-None-Match: *"), 304, "", "Content-Type: ", "Etag: "+plain.header.Get("Etag"),
			"Cache-Control: "+plain.header.Get("Cache-Control"), "Vary: "+plain.header.Get("Vary"))
		s.wantBody(s.do(path, `If-Match: "x"`), 412, "the request's precondition is false\n", "Cache-Control: no-store")
		if tag := plain.header.Get("Etag"); tag != "" {
			s.want(s.do(path, `If-None-Match: "x"`, "If-None-Match: "+tag), 304)
			s.want(s.do(path, "If-Match: "+weakened(tag)), 412)
		}
	}
	s.want(s.do("/v/1/absent", `If-Match: "x"`), 404)
	s.want(s.do("/v/1", `If-Match: "x"`), 301)
	s.want(s.do("/latest", "If-Modified-Since: "+date(9)), 200)
	s.want(s.do("/v/1/a", `If-Match: "x"`, "If-Match: "+etag("1")), 200)
	s.want(s.do("/v/1/a", "If-Modified-Since: "+date(1), "If-Modified-Since: "+date(2)), 200)
	s.want(s.do("/v/1/a", "If-Unmodified-Since: "+date(0)), 412)
	s.want(s.do("/v/1/a", "If-Unmodified-Since: "+date(0), "If-Match: *"), 200)
	s.want(s.do("/v/1/a", "If-None-Match: "+etag("1"), "Range: bytes=9-"), 304)
}

// RFC 9110 §13.1.5 and §14.1.
func TestEverySpellingOfARange(t *testing.T) {
	s := newSite(t)
	text, huge := indexText(20), strings.Repeat("9", 30)
	s.publish(files{"a": text})
	for field, want := range map[string]string{"bytes=5-" + huge: text[5:], "bytes=-" + huge: text, "Bytes=1-2": text[1:3], "bytes= ,1-2,": text[1:3]} {
		s.wantBody(s.do("/v/1/a", "Range: "+field), 206, want)
	}
	for _, field := range []string{huge + "-", "1-" + huge + "x", "2-1", "+1-2", "1", "-", ""} {
		s.want(s.do("/v/1/a", "Range: bytes="+field), 416)
	}
	s.wantBody(s.do("/v/1/a", "Range: bytes=0-,0-"), 200, text)
	// The client's part may be of the compressed file, which has the same date.
	s.want(s.do("/v/1/a", "Range: bytes=5-", "If-Range: "+date(1), "Accept-Encoding: zstd"), 200)
}

func FuzzRanges(f *testing.F) {
	f.Add("bytes=0-0, -7,5-", uint64(20))
	f.Fuzz(func(t *testing.T, field string, size uint64) {
		parts, _ := parseRanges(field, size)
		for _, part := range parts {
			if part.from >= part.to || part.to > size || len(parts) > maxRanges {
				t.Errorf("%q of %d bytes gave %v", field, size, parts)
			}
		}
	})
}

// RFC 9112 §2.2, §3.2, §5.1 and §6, in either lane.
func TestDoubtfulFramingEndsTheConnection(t *testing.T) {
	s := newSite(t)
	s.publish(files{"a": "1"})
	const line, plain = "GET /v/1/a HTTP/1.1\r\n", "GET /v/1/a HTTP/1.1\r\nHost: x\r\n\r\n"
	for request, code := range map[string]int{
		line + "Host: x\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n":  200,
		"GET /v/1/a HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n": 200,
		"BREW /v/1/a HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n":                        501,
		"GET http://x/v/1/a HTTP/1.1\r\nHost: y\r\nConnection: close\r\n\r\n":                 200,
		line + "Host: x\r\nTransfer-Encoding: gzip\r\n\r\n":                                   501,
		line + "Host: x\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n":                    400,
		line + "\r\n":                            400,
		line + "Host: x\r\nHost: x\r\n\r\n":      400,
		line + "Host: x\r\nAccept : x\r\n\r\n":   400,
		line + " Host: x\r\n\r\n":                400,
		line + "Host: x\r\nAccept: a\rb\r\n\r\n": 400,
	} {
		for _, before := range []int{0, 2} {
			c := must(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
			must(io.WriteString(c, strings.Repeat(plain, before)+request+plain))
			var codes []int
			for in := bufio.NewReader(c); len(codes) < before+2; {
				resp, err := http.ReadResponse(in, nil)
				if err != nil {
					break
				}
				codes = append(codes, resp.StatusCode)
				_ = resp.Body.Close()
			}
			if check(c.Close()); len(codes) != before+1 || codes[before] != code {
				t.Errorf("%q after %d others: got %v, want %d and no more", request, before, codes, code)
			}
		}
	}
}
