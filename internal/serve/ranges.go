package serve

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"regexp"
	"sync"
	"time"
)

var emptySuffix = regexp.MustCompile(`([=,])\s*-\s*0+\b`)

// serveRanges leaves ranges and conditionals to net/http.
func (b *fileBody) serveRanges(w *reply, r *http.Request, modified time.Time) error {
	// net/http would answer a range of the last 0 bytes with one that ends before it starts.
	r.Header.Set("Range", emptySuffix.ReplaceAllString(r.Header.Get("Range"), "${1}"+b.length[0]+"-"))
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
