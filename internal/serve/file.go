package serve

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/manifest"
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
func (s *Server) file(w *reply, r *http.Request, file manifest.Entry) error {
	ctx := r.Context()
	c, err := s.content(ctx, file)
	if err != nil {
		return err
	}
	modified := time.Unix(file.Stamp, 0).UTC()
	h := w.Header()
	h["Etag"] = c.etag
	h["Last-Modified"] = []string{modified.Format(http.TimeFormat)}
	h["Accept-Ranges"] = acceptBytes
	h["Content-Security-Policy"] = sandbox
	h["Content-Type"] = octetStream
	if c.text {
		h["Content-Type"], h["Vary"] = plainText, varyOnEncoding
	}
	if strings.Count(r.Header.Get("Range"), ",") >= maxRanges || r.Method != http.MethodGet {
		r.Header.Del("Range")
	}
	body := &fileBody{server: s, ctx: ctx, file: file, content: c}
	if conditional(r.Header) {
		// Ranges and validators are of the file itself, so this is never compressed.
		return body.serveContent(w, r, modified)
	}
	if c.text && c.compressible && r.Method == http.MethodGet {
		if sent, err := body.serveCompressed(w, r); sent {
			return err
		}
	}
	h["Content-Length"] = c.length
	if r.Method == http.MethodHead {
		return nil
	}
	return body.writeSpan(w, 0, file.Size)
}

func conditional(h http.Header) bool {
	return h["Range"] != nil || h["If-Modified-Since"] != nil || h["If-None-Match"] != nil ||
		h["If-Match"] != nil || h["If-Unmodified-Since"] != nil
}

// fileBody writes a file's verified bytes.
type fileBody struct {
	server  *Server
	ctx     context.Context
	file    manifest.Entry
	content *content
}

// writeSpan writes the bytes from one offset up to another.
func (b *fileBody) writeSpan(w io.Writer, from, to uint64) error {
	if !b.content.whole.ID.IsZero() {
		_, err := w.Write(b.content.whole.Plain[from:to])
		return err
	}
	return buffered(w, func(w *bufio.Writer) error {
		return b.server.eachChunk(b.ctx, b.file, b.content, from, to, func(o object.Object, offset uint64) error {
			_, err := w.Write(o.Plain[max(from, offset)-offset : min(to-offset, uint64(o.Size))])
			return err
		})
	})
}

// serveCompressed sends the file in a coding that the client accepts, and
// reports whether there was one.
func (b *fileBody) serveCompressed(w *reply, r *http.Request) (sent bool, err error) {
	zstd := accepts(r, "zstd")
	switch whole := b.content.whole; {
	case zstd && whole.Codec == object.Zstd:
		encoded(w.Header(), "zstd")
		w.Header().Set("Content-Length", strconv.Itoa(len(whole.Data)))
		_, err = w.Write(whole.Data)
		return true, err
	case !r.ProtoAtLeast(1, 1):
		// Without a length or chunks, a response that was cut off looks complete.
		return false, nil
	case zstd:
		encoded(w.Header(), "zstd")
		return true, buffered(w, func(w *bufio.Writer) error {
			return b.server.eachChunk(b.ctx, b.file, b.content, 0, b.file.Size, func(o object.Object, _ uint64) error {
				return writeFrame(w, o)
			})
		})
	case b.file.Size < minGzip:
		return false, nil
	}
	return b.server.gzipped(w, r, func(w io.Writer) error { return b.writeSpan(w, 0, b.file.Size) })
}

// serveContent leaves ranges and conditionals to net/http.
func (b *fileBody) serveContent(w *reply, r *http.Request, modified time.Time) error {
	// Several ranges are read by a goroutine that can outlive ServeContent.
	reader := &seekableBody{fileBody: b}
	http.ServeContent(spanWriter{w}, r, "", modified, reader)
	return reader.close()
}

// spanWriter takes a single range straight from a seekableBody, a chunk at a
// time, where net/http would copy it through a small buffer.
type spanWriter struct{ *reply }

func (w spanWriter) ReadFrom(r io.Reader) (int64, error) {
	if limited, ok := r.(*io.LimitedReader); ok {
		if body, ok := limited.R.(*seekableBody); ok {
			return limited.N, body.copyTo(w.reply, limited.N)
		}
	}
	return io.Copy(w.reply, r)
}

var errFinished = errors.New("the response is over")

// seekableBody is a fileBody as an io.ReadSeeker. It remembers its first failure,
// which http.ServeContent would drop.
type seekableBody struct {
	*fileBody
	mu     sync.Mutex
	offset int64
	err    error
}

func (b *seekableBody) Seek(offset int64, whence int) (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.offset = offset + [...]int64{io.SeekStart: 0, io.SeekCurrent: b.offset, io.SeekEnd: int64(b.file.Size)}[whence]
	return b.offset, nil
}

func (b *seekableBody) Read(p []byte) (int, error) {
	into := bytes.NewBuffer(p[:0])
	if err := b.copyTo(into, int64(len(p))); err != nil || into.Len() > 0 {
		return into.Len(), err
	}
	return 0, io.EOF
}

// copyTo writes the next n bytes, or as many as there are.
func (b *seekableBody) copyTo(w io.Writer, n int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if end := min(b.offset+n, int64(b.file.Size)); b.err == nil && b.offset < end {
		b.err = b.writeSpan(w, uint64(b.offset), uint64(end))
		b.offset = end
	}
	return b.err
}

// close stops further reads, and returns the first failure.
func (b *seekableBody) close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	err := b.err
	b.err = errFinished
	return err
}
