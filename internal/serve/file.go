package serve

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/object"
)

// maxRanges is the most ranges that one request gets, since each may cost a
// chunk's hashing. A request for more gets the whole file, as RFC 9110 allows.
const maxRanges = 64

var (
	acceptBytes    = []string{"bytes"}
	varyOnEncoding = []string{"Accept-Encoding"}
	sandbox        = []string{"sandbox"}
)

// file sends a published file. It is only ever typed as plain text or as bytes,
// so published HTML can't script this site, and wget -r won't follow its links.
func (s *Server) file(w *reply, r *http.Request, c *content) error {
	modified := time.Unix(c.file.Stamp, 0).UTC()
	h := w.Header()
	h["Etag"] = c.etag
	h["Last-Modified"] = []string{modified.Format(http.TimeFormat)}
	h["Accept-Ranges"] = acceptBytes
	h["Content-Security-Policy"] = sandbox
	h["Content-Type"] = octetStream
	if c.text {
		h["Content-Type"], h["Vary"] = plainText, varyOnEncoding
	}
	body := &fileBody{server: s, ctx: r.Context(), content: c}
	if c.whole.ID.IsZero() {
		if !s.limits.downloads.TryAcquire(1) {
			return errBusy
		}
		defer s.limits.downloads.Release(1)
	}
	if wantsRanges(r) && c.file.Size > 0 {
		// Ranges are of the file itself, so they are never compressed.
		return body.serveRanges(w, r, modified)
	}
	coding := body.coding(r)
	if conditional(r.Header) {
		if coding != "" {
			h.Set("Etag", weak(c.etag[0]))
		}
		// Given no content, this only weighs the conditions.
		r.Header.Del("Range")
		if http.ServeContent(w, r, "", modified, strings.NewReader("")); w.status != http.StatusOK {
			return nil
		}
		h.Del("Content-Length")
		h["Etag"] = c.etag
	}
	if sent, err := body.serveCompressed(w, r, coding); sent {
		return err
	}
	h["Content-Length"] = c.length
	w.small = !c.whole.ID.IsZero() && !conditional(r.Header)
	if r.Method == http.MethodHead {
		return nil
	}
	return body.writeSpan(w, 0, c.file.Size)
}

// wantsRanges is false for a Range that RFC 9110 says to ignore.
func wantsRanges(r *http.Request) bool {
	ranges := r.Header["Range"]
	return ranges != nil && r.Method == http.MethodGet && strings.HasPrefix(ranges[0], "bytes=") && strings.Count(ranges[0], ",") < maxRanges
}

func conditional(h http.Header) bool {
	return h["If-Modified-Since"] != nil || h["If-None-Match"] != nil || h["If-Match"] != nil || h["If-Unmodified-Since"] != nil
}

// fileBody writes a file's verified bytes.
type fileBody struct {
	server *Server
	ctx    context.Context
	*content
}

// writeSpan writes the bytes from one offset up to another.
func (b *fileBody) writeSpan(w io.Writer, from, to uint64) error {
	if !b.whole.ID.IsZero() {
		_, err := w.Write(b.whole.Plain[from:to])
		return err
	}
	return buffered(w, func(w *bufio.Writer) error {
		return b.server.sendChunks(b.ctx, w, b.file, from, to, func(o object.Object, offset uint64) []byte {
			part := o.Plain[:min(to-offset, uint64(o.Size))]
			if from > offset {
				part = bytes.Clone(part[from-offset:]) // lets go of the bytes before it
			}
			return part
		})
	})
}

// coding chooses how to compress the file, if at all. HEAD describes the plain
// file, since tools use it to learn the size.
func (b *fileBody) coding(r *http.Request) string {
	switch c := b.content; {
	case !c.text || !c.compressible || r.Method != http.MethodGet || r.Header["If-Match"] != nil:
		return ""
	case c.whole.Codec == object.Zstd && accepts(r, "zstd"):
		return "zstd"
	case !r.ProtoAtLeast(1, 1):
		return "" // with neither a length nor chunks, a cut-off response looks complete
	case accepts(r, "zstd"):
		return "zstd"
	case b.file.Size >= minGzip && accepts(r, "gzip"):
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
		return b.server.gzipped(w, r, func(w io.Writer) error { return b.writeSpan(w, 0, b.file.Size) })
	}
	encoded(w.Header(), coding)
	if whole := b.whole; whole.Codec == object.Zstd {
		return true, w.send(plainText, whole.Data)
	}
	return true, buffered(w, func(w *bufio.Writer) error {
		return b.server.sendChunks(b.ctx, w, b.file, 0, b.file.Size, func(o object.Object, _ uint64) []byte { return zstdFrame(o) })
	})
}
