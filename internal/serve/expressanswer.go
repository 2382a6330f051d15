package serve

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// expressRequest is a GET or HEAD of /v/...
type expressRequest struct {
	rest     string // the path after /v/, decoded
	headOnly bool
	header   http.Header // only preconditions and Accept-Encoding
}

// parseExpress reads a whole request for /v/... that has no body and wants no
// range. It returns its length, or 0 for anything else.
func parseExpress(data []byte) (req expressRequest, length int) {
	head, _, whole := bytes.Cut(data, []byte("\r\n\r\n"))
	line, headers, _ := bytes.Cut(head, []byte("\r\n"))
	target, get := bytes.CutPrefix(line, []byte("GET /v/"))
	if !get {
		target, req.headOnly = bytes.CutPrefix(line, []byte("HEAD /v/"))
	}
	target, modern := bytes.CutSuffix(target, []byte(" HTTP/1.1"))
	if !whole || !get && !req.headOnly || !modern || !printable(target) || bytes.ContainsAny(target, " ?#") {
		return req, 0
	}
	hosts := 0
	for header := range bytes.SplitSeq(headers, []byte("\r\n")) {
		spelling, value, ok := bytes.Cut(header, []byte(":"))
		if !ok || !httpguts.ValidHeaderFieldName(string(spelling)) || !printable(value) {
			return req, 0
		}
		// These are all the fields that net/http or a read looks at.
		switch name, value := http.CanonicalHeaderKey(string(spelling)), bytes.Trim(value, " "); name {
		case "Host":
			hosts++
			ok = httpguts.ValidHostHeader(string(value))
		case "Connection":
			ok = bytes.EqualFold(value, []byte("keep-alive"))
		case "Accept-Encoding", "If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since":
			if req.header == nil {
				req.header = http.Header{}
			}
			req.header.Add(name, string(value))
		case "Content-Length", "Transfer-Encoding", "Expect", "Range", wire.HeaderProtocol:
			ok = false
		}
		if !ok {
			return req, 0
		}
	}
	var err error
	if req.rest = string(target); strings.Contains(req.rest, "%") {
		req.rest, err = url.PathUnescape(req.rest)
	}
	if err != nil || hosts != 1 {
		return req, 0
	}
	return req, len(head) + len("\r\n\r\n")
}

func printable(text []byte) bool {
	for _, b := range text {
		if b < ' ' || b > '~' {
			return false
		}
	}
	return true
}

// answerExpress answers req if that takes a head and at most a small file, and
// reports whether it did.
func (s *Server) answerExpress(out io.Writer, req expressRequest, asked time.Time) (sent bool, err error) {
	number, path, _ := strings.Cut(req.rest, "/")
	root, release, err := s.acquireNamed(number)
	if err != nil {
		return false, nil
	}
	defer release()
	var scratch *scratchpad
	room := func() []byte {
		const headRoom = 1 << 10 // twice the longest head
		scratch = scratches.Get().(*scratchpad)
		return scratch[headRoom:headRoom]
	}
	c, err := s.open(context.Background(), root, path, room) // a short, local read
	defer s.close(&c)
	if scratch == nil {
		room()
	}
	defer scratches.Put(scratch)

	var head, body []byte
	var status int
	if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
		status, body = http.StatusNotFound, []byte(err.Error()+"\n")
		head = appendAbsentHead(scratch[:0], len(body), asked)
	} else if err == nil && c.file.Kind == manifest.File {
		status, head, body = s.expressFile(scratch[:0], req, &root, &c, asked)
	}
	if head == nil {
		return false, nil
	}
	if req.headOnly {
		body = nil
	}
	s.metrics.observeRead(status, time.Since(asked))
	_, err = out.Write(append(append(head, "\r\nX-Content-Type-Options: nosniff\r\n\r\n"...), body...))
	return true, err
}

// appendAbsentHead appends the fields that [Server.refuse] gives a 404.
func appendAbsentHead(head []byte, length int, now time.Time) []byte {
	head = appendDate(append(head, "HTTP/1.1 404 Not Found\r\nDate: "...), now)
	head = append(head, "\r\nCache-Control: no-store\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Length: "...)
	return strconv.AppendInt(head, int64(length), 10)
}

// expressFile appends the fields that [Server.file] would send, and returns its
// body too. head is nil if the answer is not one for the lane.
func (s *Server) expressFile(dst []byte, req expressRequest, root *trust.SignedRoot, c *content, now time.Time) (status int, head, body []byte) {
	coding, modified := c.coding(&http.Request{ProtoMajor: 1, ProtoMinor: 1, Header: req.header}), time.Unix(c.file.Stamp, 0)
	if status = http.StatusOK; conditional(req.header) {
		status = weighConditions(req.header, c.etag(), modified)
	}
	size := c.file.Size
	switch {
	case status == http.StatusNotModified:
		head = append(dst, "HTTP/1.1 304 Not Modified\r\nDate: "...)
	case status != http.StatusOK, !c.small && (!req.headOnly || coding != ""):
		return 0, nil, nil
	case coding != "":
		var err error
		if body, err = s.smallFrame(context.Background(), c.file); err != nil {
			return 0, nil, nil
		}
		size = uint64(len(body))
		head = append(dst, "HTTP/1.1 200 OK\r\nDate: "...)
	default:
		head, body = append(dst, "HTTP/1.1 200 OK\r\nDate: "...), c.plain
	}
	head = appendDate(head, responseDate(now, c.file.Stamp))
	head = strconv.AppendUint(append(head, "\r\nSlipway-Version: "...), root.Version, 10)
	head = appendCacheControl(append(head, "\r\nCache-Control: "...), *root)
	if head = append(head, "\r\nEtag: "...); coding != "" {
		head = append(head, "W/"...)
	}
	head = hex.AppendEncode(append(head, '"'), c.file.Sum[:])
	if head = append(head, "\"\r\nAccept-Ranges: bytes\r\nContent-Security-Policy: sandbox"...); c.text {
		head = append(head, "\r\nVary: Accept-Encoding"...)
	}
	if status == http.StatusNotModified {
		return status, head, nil
	}
	head = appendDate(append(head, "\r\nLast-Modified: "...), modified)
	head = strconv.AppendUint(append(head, "\r\nContent-Length: "...), size, 10)
	if coding != "" {
		head = append(append(head, "\r\nContent-Encoding: "...), coding...)
	}
	contentType := octetStream
	if c.text {
		contentType = plainText
	}
	return status, append(append(head, "\r\nContent-Type: "...), contentType[0]...), body
}

func appendDate(dst []byte, t time.Time) []byte { return t.UTC().AppendFormat(dst, http.TimeFormat) }
