package serve

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strconv"
	"time"
)

var (
	acceptBytes    = []string{"bytes"}
	varyOnEncoding = []string{"Accept-Encoding"}
	sandbox        = []string{"sandbox"}
)

// file sends a published file. It is only ever typed as plain text or as bytes,
// so published HTML can't script this site, and wget -r won't follow its links.
func (s *Server) file(w *reply, r *http.Request, c *content) error {
	h := w.Header()
	h.Set("Etag", c.etag())
	h.Set("Last-Modified", time.Unix(c.file.Stamp, 0).UTC().Format(http.TimeFormat))
	h.Set("Date", responseDate(w.asked, c.file.Stamp).Format(http.TimeFormat))
	h["Accept-Ranges"] = acceptBytes
	h["Content-Security-Policy"] = sandbox
	h["Content-Type"] = octetStream
	if c.text {
		h["Content-Type"] = plainText
		h["Vary"] = varyOnEncoding
	}
	body := &fileBody{server: s, ctx: r.Context(), content: c}
	coding := c.coding(r)
	parts, partial := body.ranges(r, coding != "")
	if coding != "" && !partial {
		h.Set("Etag", weak(c.etag()))
	}
	if w.settle() {
		return nil
	}
	h.Set("Etag", c.etag()) // until a compressor has been found
	if partial {
		return body.serveRanges(w, parts)
	}
	if sent, err := body.serveCompressed(w, r, coding); sent {
		return err
	}
	h.Set("Content-Length", strconv.FormatUint(c.file.Size, 10))
	if r.Method == http.MethodHead {
		return nil
	}
	return body.writeSpan(w, extent{0, c.file.Size})
}

// fileBody writes a file's verified bytes.
type fileBody struct {
	server *Server
	ctx    context.Context
	*content
}

func (b *fileBody) writeSpan(w io.Writer, part extent) error {
	if b.small {
		_, err := w.Write(b.plain[part.from:part.to])
		return err
	}
	return b.server.limits.buffered(w, func(w *bufio.Writer) error { return b.server.sendChunks(b.ctx, w, b.file, part, false) })
}

// coding chooses how to compress the file, if at all.
func (c *content) coding(r *http.Request) string {
	switch {
	case !c.text || !c.compressible || r.Header["Accept-Encoding"] == nil || r.Header["If-Match"] != nil:
		return ""
	case c.small:
		return preferred(r, "zstd")
	case !r.ProtoAtLeast(1, 1):
		return "" // with neither a length nor chunks, a cut-off response looks complete
	case c.file.Size < minGzip:
		return preferred(r, "zstd")
	}
	return preferred(r, "zstd", "gzip")
}

// serveCompressed sends the file in a coding, and reports whether it did.
func (b *fileBody) serveCompressed(w *reply, r *http.Request, coding string) (sent bool, err error) {
	switch coding {
	case "":
		return false, nil
	case "gzip":
		return b.server.gzipped(w, r, func(out *bufio.Writer) error { return b.server.sendGzip(b.ctx, out, b.file) })
	}
	encoded(w.Header(), coding)
	if b.small {
		frame, err := b.server.smallFrame(b.ctx, b.file)
		if err != nil {
			return true, err
		}
		return true, w.send(plainText, frame)
	}
	if r.Method == http.MethodHead {
		return true, nil
	}
	return true, b.server.limits.buffered(w, func(w *bufio.Writer) error {
		return b.server.sendChunks(b.ctx, w, b.file, extent{0, b.file.Size}, true)
	})
}
