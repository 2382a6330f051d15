package serve

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"time"
)

var (
	acceptBytes = []string{"bytes"}
	sandbox     = []string{"sandbox"}
)

// file sends a published file.
func (f *fileHandler) file(w *reply, r *http.Request, c *content, mediaType []string) error {
	h := w.Header()
	h.Set("Etag", c.etag())
	h.Set("Last-Modified", time.Unix(c.modified, 0).UTC().Format(http.TimeFormat))
	h.Set("Date", responseDate(w.asked, c.modified).Format(http.TimeFormat))
	h["Accept-Ranges"] = acceptBytes
	h["Content-Security-Policy"] = sandbox
	h["Content-Type"] = mediaType
	if c.text {
		varyOnEncoding(h)
	}
	body := &fileBody{reader: f.reader, ctx: r.Context(), reply: w, content: c}
	coding := c.coding(r)
	if w.asPartial { // a proxy that asked for a coding can't undo it for a part
		coding = ""
	}
	parts, partial := body.ranges(r, c.mayCompress(r))
	if coding != "" && !partial {
		h.Set("Etag", weakened(c.etag()))
	}
	if w.settle() {
		return nil
	}
	h.Set("Etag", c.etag()) // until a compressor has been found
	if partial {
		return body.serveRanges(w, parts)
	}
	if w.asPartial {
		w.WriteHeader(http.StatusPartialContent)
	}
	if sent, err := body.serveCompressed(w, r, coding); sent {
		return err
	}
	h.Set("Content-Length", strconv.FormatUint(c.file.Size, 10))
	if r.Method == http.MethodHead {
		return nil
	}
	return body.sendSpan(extent{0, c.file.Size})
}

// fileBody writes a file's verified bytes.
type fileBody struct {
	reader *storeReader
	ctx    context.Context
	reply  *reply
	*content
}

// sendSpan sends a part of the file as the whole body.
func (b *fileBody) sendSpan(part extent) error {
	if b.small {
		_, err := b.reply.Write(b.plain[part.from:part.to])
		return err
	}
	return b.reader.limits.withBody(b.reply, func(out *body) error { return b.writeSpan(out, part) })
}

// writeSpan adds a part of the file to a body of stated length.
func (b *fileBody) writeSpan(out *body, part extent) error {
	if b.small {
		_, err := out.writer().Write(b.plain[part.from:part.to])
		return err
	}
	s := &sender{reader: b.reader, ctx: b.ctx, reply: b.reply, body: out, cursor: b.reader.store.NewCursor(part.to - part.from)}
	s.direct = b.reply.conn != nil && b.reply.conn.CanWriteFrom()
	if b.reader.fetcher != nil {
		return s.sendAsFetched(b.file, part)
	}
	return s.sendChunks(b.file, part)
}

// mayCompress reports whether some server might answer this request with the file compressed.
func (c *content) mayCompress(r *http.Request) bool {
	if !c.text || !c.compressible || r.Header["Accept-Encoding"] == nil || r.Header["If-Match"] != nil {
		return false
	}
	return accepts(r, "zstd") || accepts(r, "gzip")
}

// coding chooses how to compress the file, if at all. Large files get gzip, whose cached
// pieces make one stream. Under zstd each would be a frame, and some clients stop at the first.
func (c *content) coding(r *http.Request) string {
	switch {
	case !c.mayCompress(r):
		return ""
	case c.small && accepts(r, "zstd"):
		return "zstd"
	// With neither a length nor HTTP/1.1's chunks, a cut-off response would look complete.
	case !c.small && accepts(r, "gzip") && r.ProtoAtLeast(1, 1):
		return "gzip"
	}
	return ""
}

// serveCompressed sends the file in a coding, and reports whether it did.
func (b *fileBody) serveCompressed(w *reply, r *http.Request, coding string) (sent bool, err error) {
	switch coding {
	case "":
		return false, nil
	case "gzip":
		return w.gzipped(r, func(out *bufio.Writer) error { return b.reader.sendGzip(b.ctx, out, b.file) })
	}
	frame, err := b.reader.smallFrame(b.ctx, b.content)
	if err != nil {
		return true, err
	}
	if frame == nil {
		return false, nil
	}
	encoded(w.Header(), coding)
	return true, w.send(w.Header()["Content-Type"], frame)
}
