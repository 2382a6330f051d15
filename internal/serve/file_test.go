package serve

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/format/object"
)

func date(version int64) string {
	return time.Unix(firstStamp+100*version, 0).UTC().Format(http.TimeFormat)
}

func etag(content string) string { return `"` + object.Sum([]byte(content)).String() + `"` }

func TestAFileComesWithItsValidators(t *testing.T) {
	s := newSite(t)
	contents := files{"empty": "", "small": "hello\n", "large": noise(2 << 20), "page.html": "<script>alert(1)</script>"}
	s.publish(contents)
	s.publish(files{"other": "x"})
	for path, content := range contents {
		headers := []string{
			"Etag: " + etag(content), "Last-Modified: " + date(1), "Slipway-Version: 2", "Accept-Ranges: bytes",
			fmt.Sprint("Content-Length: ", len(content)), "Cache-Control: public, max-age=172800, immutable",
			"X-Content-Type-Options: nosniff", "Content-Security-Policy: sandbox",
		}
		s.wantBody(s.do("/v/2/"+path), 200, content, headers...)
		s.wantBody(s.do("HEAD /v/2/"+path, "Range: bytes=0-0"), 200, "", headers...)
	}
	s.want(s.do("/v/2/page.html"), 200, "Content-Type: text/plain; charset=utf-8")
	s.want(s.do("/v/2/large"), 200, "Content-Type: application/octet-stream")
	if _, held := s.held.Load(uint64(2)); !held {
		t.Error("reading a version didn't hold it")
	}
}

func TestRefusalsAreDistinctAndUncached(t *testing.T) {
	s := newSite(t)
	s.wantBody(s.do("/latest"), 503, "", "Cache-Control: no-store", "Slipway-Reason: no version is held whole yet")
	s.want(s.do("/healthz"), 503)
	s.publish(files{"a": "1", "out": "-> ../1/a", "abs": "-> /etc/passwd", "loop": "-> loop"})
	s.publish(files{"a": "2"})
	check(s.store.Expire(1))
	s.wantBody(s.do("/latest"), 200, "2\n", "Cache-Control: no-store")
	s.want(s.do("/healthz"), 200)
	for request, code := range map[string]int{
		"/v/2/b": 404, "/v/2/a/": 404, "/v/2/a/b": 404, "/v/2/../2/a": 404, "/v/2/%2e%2e/2/a": 404, "/v/2/a%00": 404,
		"/v/2/out": 404, "/v/2/abs": 404, "/v/2/loop": 404,
		"/v/02/a": 404, "/v/+2/a": 404, "/v//a": 404, "/v/99999999999999999999/a": 404, "/a": 404, "/keys/2": 404,
		"/v/3/a": 409, "/roots/3": 409, "/v/1/a": 410, "/roots/1": 410, "/changes/1": 410,
		"PUT /v/2/a": 405, "/objects": 405, "/watch?after=x": 400, "/v/2/" + strings.Repeat("a/", 5000): 414,
	} {
		t.Run(fmt.Sprintf("%.30s", request), func(t *testing.T) {
			if got := s.do(request); got.code != code || got.header.Get("Cache-Control") != "no-store" {
				t.Errorf("got %d %v, want %d", got.code, got.header, code)
			}
		})
	}
	s.notReady.Store(new(errors.New("catching\nup")))
	for _, path := range []string{"/v/2/a", "/latest", "/head", "/roots/2", "/healthz"} {
		s.wantBody(s.do(path), 503, "", `Slipway-Reason: catching\nup`)
	}
	s.wantBody(s.do("/objects/"+object.Sum([]byte("2")).String()), 200, "2")
}

func TestRangesAndConditionals(t *testing.T) {
	s := newSite(t)
	large := noise(2 << 20)
	s.publish(files{"large": large, "small": large[:1000], "empty": ""})
	s.wantBody(s.do("/v/1/empty", "Range: bytes=-5"), 200, "", "Content-Range: ")
	cut := int(s.chunks("large")[2].Offset)
	for _, span := range [][2]int{{0, 0}, {cut - 1, cut - 1}, {cut - 1, cut}, {cut, cut}, {5, len(large) - 2}, {len(large) - 1, len(large) - 1}} {
		s.wantBody(s.do("/v/1/large", fmt.Sprintf("Range: bytes=%d-%d", span[0], span[1])), 206, large[span[0]:span[1]+1],
			fmt.Sprintf("Content-Range: bytes %d-%d/%d", span[0], span[1], len(large)))
	}
	for path, content := range map[string]string{"/v/1/large": large, "/v/1/small": large[:1000]} {
		s.wantBody(s.do(path, "Range: bytes=-10"), 206, content[len(content)-10:])
		s.wantBody(s.do(path, "Range: bytes=10-", "If-Range: "+etag(content)), 206, content[10:])
		s.wantBody(s.do(path, "Range: bytes=10-", "If-Range: "+date(1)), 206, content[10:])
		s.wantBody(s.do(path, "Range: bytes=10-", "If-Range: "+date(2)), 200, content)
		s.wantBody(s.do(path, "Range: bytes=10-", "If-Range: W/"+etag(content)), 200, content)
		s.wantBody(s.do(path, "Range: pages=1-2"), 200, content)
		s.wantBody(s.do(path, "Range: bytes="+strings.Repeat("1-1,", maxRanges)+"2-2"), 200, content)
		s.want(s.do(path, "Range: bytes=99999999-"), 416, "Cache-Control: no-store", fmt.Sprint("Content-Range: bytes */", len(content)))
		s.want(s.do(path, "Range: bytes=-0"), 416, fmt.Sprint("Content-Range: bytes */", len(content)))
		s.wantBody(s.do(path, "Range: bytes=-00, 1-2"), 206, content[1:3])
		s.want(s.do(path, "If-Match: "+etag("other")), 412, "Cache-Control: no-store")
		s.want(s.do(path, "If-None-Match: W/"+etag(content)), 304, "Cache-Control: public, max-age=172800, immutable")
		s.want(s.do(path, "If-Modified-Since: "+date(1)), 304)
		s.wantBody(s.do(path, "If-Modified-Since: "+date(0)), 200, content)
		s.wantBody(s.do(path, "If-Modified-Since: "+date(1), "If-None-Match: "+etag("other")), 200, content)
	}

	got := s.want(s.do("/v/1/large", "Range: bytes=1000000-1299999,3-9"), 206)
	_, params, _ := mime.ParseMediaType(got.header.Get("Content-Type"))
	parts := multipart.NewReader(strings.NewReader(got.body), params["boundary"])
	for i, want := range []string{large[1000000:1300000], large[3:10]} {
		if string(must(io.ReadAll(must(parts.NextPart())))) != want {
			t.Errorf("part %d is wrong", i)
		}
	}
}

// Cut to the clock, the times of two versions in one second would be equal, and
// stock tools would keep the older file.
func TestAStampAheadOfTheClockRaisesTheDate(t *testing.T) {
	s := newSite(t)
	s.head.Version = 100_000_000 // which is stamped centuries from now
	first, second := s.publish(files{"a": "1"}).Version, s.publish(files{"a": "2"}).Version
	for range 2 {
		s.wantBody(s.do(fmt.Sprintf("/v/%d/a", first)), 200, "1", "Last-Modified: "+date(int64(first)), "Date: "+date(int64(first)))
	}
	s.wantBody(s.do(fmt.Sprintf("/v/%d/a", second), "If-Modified-Since: "+date(int64(first))), 200, "2")
}

func TestRetargetingALinkMovesLastModifiedOn(t *testing.T) {
	s := newSite(t)
	s.publish(files{"old/f": "old", "new/f": "new", "current": "-> new"})
	s.publish(files{"current": "-> old"})
	s.wantBody(s.do("/v/2/current/f", "If-Modified-Since: "+date(1)), 200, "old", "Last-Modified: "+date(2))
}

func TestNamesAreDecodedOnce(t *testing.T) {
	s := newSite(t)
	s.publish(files{"d/a+b~:c": "plus", "d/a b~:c": "space", "d/1%3a2": "literal", "d/1:2": "colon", "d/\xff\n": "bytes"})
	for path, want := range map[string]string{
		"d/a+b~:c": "plus", "d/a%2bb%7e:c": "plus", "d/1%253a2": "literal", "d/1%3a2": "colon", "d/%FF%0A": "bytes", "./d//../d/1:2": "colon",
	} {
		s.wantBody(s.do("/v/1/"+path), 200, want)
	}
}

// decodeFirst undoes a coding as the clients do that stop after one Zstandard frame or gzip member.
func decodeFirst(coding, body string) string {
	if coding == "gzip" {
		z := must(gzip.NewReader(strings.NewReader(body)))
		z.Multistream(false)
		return string(must(io.ReadAll(z)))
	}
	const magic = "\x28\xb5\x2f\xfd"
	frame, _, _ := strings.Cut(body[len(magic):], magic)
	return string(must(must(zstd.NewReader(nil)).DecodeAll([]byte(magic+frame), nil)))
}

func TestTextIsCompressedInOneFrameForThoseWhoAsk(t *testing.T) {
	s := newSite(t)
	contents := files{"recipe": indexText(20), "index": indexText(5000), "mixed": indexText(2000) + noise(1<<20)}
	s.publish(contents)
	s.publish(files{"archive": noise(100 << 10)})
	const either = "Accept-Encoding: gzip;q=0.5, ZSTD;q=0.5"
	for path, coding := range map[string]string{"recipe": "zstd", "index": "gzip", "mixed": "gzip"} {
		content := contents[path]
		got := s.want(s.do("/v/2/"+path, either), 200, "Content-Encoding: "+coding, "Etag: W/"+etag(content), "Vary: Accept-Encoding")
		if plain := decodeFirst(got.header.Get("Content-Encoding"), got.body); plain != content || len(got.body) >= len(content) {
			t.Errorf("%s: %d compressed bytes gave %d, want %d", path, len(got.body), len(plain), len(content))
		}
		s.wantBody(s.do("/v/2/"+path, either, "Range: bytes=7-"), 206, content[7:], "Content-Encoding: ", "Etag: "+etag(content))
		s.wantBody(s.do("/v/2/"+path, "Accept-Encoding: zstd;q=0, gzip; q=0.0"), 200, content, "Vary: Accept-Encoding")
		// A client that has an older copy is the commonest of all.
		s.want(s.do("/v/2/"+path, either, "If-Modified-Since: "+date(0)), 200, "Content-Encoding: "+coding)
		s.want(s.do("/v/2/"+path, either, "If-None-Match: W/"+etag(content)), 304, "Content-Encoding: ", "Etag: W/"+etag(content))
	}
	s.wantBody(s.do("/v/2/index", "Accept-Encoding: zstd"), 200, contents["index"], "Content-Encoding: ")
	s.want(s.do("/v/2/archive", either), 200, "Content-Encoding: ")
}

func TestPipGetsAFoldersIndexPageAndCopiersItsListing(t *testing.T) {
	s := newSite(t)
	const page = `<!DOCTYPE html><a href="../../packages/demo-1.whl">demo-1.whl</a>`
	s.publish(files{"simple/demo/index.html": page, "packages/demo-1.whl": "wheel", "odd/index.html/f": ""})
	const pip = "Accept: application/vnd.pypi.simple.v1+json, application/vnd.pypi.simple.v1+html; q=0.1, text/html; q=0.01"
	for _, c := range []struct{ path, accept, contentType, body string }{
		{"simple/demo/", pip, "application/vnd.pypi.simple.v1+html", page},
		{"simple/demo/", "Accept: text/html, */*", "text/html; charset=utf-8", `href="./index.html"`},
		{"packages/", pip, "text/html; charset=utf-8", `href="./demo-1.whl"`},
		{"odd/", pip, "text/html; charset=utf-8", `href="./index.html/"`},
	} {
		got := s.want(s.do("/v/1/"+c.path, c.accept), 200, "Content-Type: "+c.contentType)
		if !strings.Contains(got.body, c.body) {
			t.Errorf("%s with %s gave %q", c.path, c.accept, got.body)
		}
		if varies := strings.HasPrefix(got.header.Get("Vary"), "Accept,"); varies != (c.path == "simple/demo/") {
			t.Errorf("%s with %s has Vary: %s", c.path, c.accept, got.header["Vary"])
		}
	}
}

func TestAnOldPipGetsAFoldersIndexPageWhichNoCacheKeeps(t *testing.T) {
	s := newSite(t)
	s.publish(files{"simple/demo/index.html": "the page"})
	for _, path := range []string{"/v/1/simple/demo/", "/v/1/simple/demo/index.html"} {
		s.wantBody(s.do(path, "Accept: text/html", "User-Agent: pip/21.3.1 {}"), 200, "the page", "Content-Type: text/html", "Cache-Control: no-store")
	}
	if got := s.want(s.do("/v/1/simple/demo/", "Accept: text/html"), 200); !strings.Contains(got.header.Get("Vary"), "User-Agent") {
		t.Errorf("a cache may give pip the listing, which has Vary: %s", got.header["Vary"])
	}
}

func TestGzipIsOneStreamWhicheverPiecesAreCached(t *testing.T) {
	s := newSite(t)
	gunzip := func(path string) string {
		in := strings.NewReader(s.want(s.do(path, "Accept-Encoding: gzip"), 200, "Content-Encoding: gzip").body)
		z := must(gzip.NewReader(in))
		z.Multistream(false) // which curl and browsers can't read
		plain := must(io.ReadAll(z))
		if in.Len() > 0 || in.Size() >= int64(len(plain)) {
			t.Errorf("%s: %d bytes gave %d, with %d left over", path, in.Size(), len(plain), in.Len())
		}
		return string(plain)
	}
	first := indexText(5000) + noise(300_000) + strings.Repeat("x", object.MaxSize+1)
	second := first[:200_000] + "an edit" + first[200_000:]
	s.publish(files{"f": first})
	s.publish(files{"f": second})
	if gunzip("/v/1/f") != first || gunzip("/v/2/f") != second {
		t.Error("gzip changed the file")
	}
	for _, chunk := range s.chunks("f") {
		s.damage(chunk.ID)
	}
	if gunzip("/v/2/f") != second {
		t.Error("the cache changed the file")
	}
}

func TestDamageNeverCompletesAResponse(t *testing.T) {
	s := newSite(t)
	index, large := indexText(20000), noise(2<<20)
	s.publish(files{"index": index, "large": large, "small": "small"})
	chunks := s.chunks("index")
	s.damage(chunks[len(chunks)-1].ID)
	s.damage(object.Sum([]byte("small")))
	s.damage(s.chunks("large")[3].ID)
	if got := s.do("/v/1/large"); got.err == nil || !strings.HasPrefix(large, got.body) {
		t.Errorf("damage midway gave %d bytes, %v", len(got.body), got.err)
	}

	s.wantBody(s.do("/v/1/small"), 503, "", "Cache-Control: no-store", "Etag: ")
	s.wantBody(s.do("/v/1/index", "Range: bytes=-1"), 503, "", "Content-Range: ")
	s.wantBody(s.do("/v/1/index", "Range: bytes=0-9"), 206, index[:10])
	for _, header := range []string{"Accept: */*", "Accept-Encoding: zstd", "Accept-Encoding: gzip", "Range: bytes=1-", "Range: bytes=0-9,20-"} {
		if got := s.do("/v/1/index", header); got.err == nil {
			t.Errorf("with %s, a damaged file ended well after %d bytes", header, len(got.body))
		}
	}
}

// HTTP/1.0 has no chunks, so only a length tells a cut from the end.
func TestAnOldProxyAlwaysGetsALength(t *testing.T) {
	s := newSite(t)
	s.publish(files{"index": indexText(5000)})
	for _, path := range []string{"/v/1/index", "/v/1/"} {
		c := must(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
		fmt.Fprintf(c, "GET %s HTTP/1.0\r\nAccept-Encoding: zstd, gzip\r\n\r\n", path)
		resp, err := http.ReadResponse(bufio.NewReader(c), nil)
		check(err)
		if body := must(io.ReadAll(resp.Body)); resp.ContentLength <= 0 || string(body) != s.do(path).body {
			t.Errorf("%s: length %d, %d bytes", path, resp.ContentLength, len(body))
		}
		check(errors.Join(resp.Body.Close(), c.Close()))
	}
}

func TestABegunResponseOutlivesItsVersion(t *testing.T) {
	s := newSite(t)
	large := noise(24 << 20) // more than the sockets' buffers hold
	s.publish(files{"large": large})
	s.publish(files{"large": deleted, "other": "x"})
	check(s.store.Release("test"))
	resp, err := plainClient.Get(s.url + "/v/1/large")
	check(err)
	defer resp.Body.Close()
	check(s.store.Expire(1))
	check(s.store.Collect(t.Context()))
	s.want(s.do("/v/1/large"), 410)
	if body, err := io.ReadAll(resp.Body); string(body) != large || err != nil {
		t.Errorf("got %d bytes, %v", len(body), err)
	}
}

func TestLatestNeverLeadsADownloadToAFile(t *testing.T) {
	s := newSite(t, func(c *Config) { c.PublicURL = "https://example.org/pub/harborline/" })
	s.publish(files{"d e/f": "x"})
	for _, got := range []response{s.do("/latest/d%20e/f", "Accept: text/html"), s.do("/latest/d%20e/f"), s.do("/pub/harborline/latest/d%20e/f")} {
		if !strings.HasSuffix(s.want(got, 400).body, "\nhttps://example.org/pub/harborline/v/1/d%20e/f\n") {
			t.Errorf("got %q", got.body)
		}
	}
	s.want(s.do("/latest/d%20e/"), 400)
	s.want(s.do("/latest/d%20e/", "Accept: text/html"), 302, "Location: ../../v/1/d%20e/", "Cache-Control: no-store")
	s.want(s.do("/latest/d%20e", "Accept: text/html"), 302, "Location: ../v/1/d%20e/")
	s.want(s.do("/latest/", "Accept: text/html"), 302, "Location: ../v/1/")
	s.want(s.do("/v/1/d%20e"), 301, "Location: ./d%20e/")
	s.want(s.do("/v/1"), 301, "Location: ./1/")
	s.wantBody(s.do("/pub/harborline/v/1/d%20e/f"), 200, "x")
}
