package serve

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// accepts reports whether the client would as soon have a coding as none.
func accepts(r *http.Request, coding string) bool {
	identity, identityNamed := weight(r, "identity")
	q, named := weight(r, coding)
	// The plain bytes suit whoever sends "*", unless it refuses them.
	if !named && identityNamed && identity == 0 {
		q, _ = weight(r, "*")
	}
	return q > 0 && q >= identity
}

// weight returns the quality that Accept-Encoding gives a coding by name.
func weight(r *http.Request, coding string) (q float64, named bool) {
	for item := range strings.SplitSeq(strings.ToLower(strings.Join(r.Header["Accept-Encoding"], ",")), ",") {
		name, parameter, weighted := strings.Cut(item, ";")
		name = strings.TrimSpace(name)
		if name != coding && (coding != "gzip" || name != "x-gzip") {
			continue
		}
		if !weighted {
			return 1, true
		}
		q, _ := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(parameter), "q="), 64) // nonsense is 0
		return q, true
	}
	return 0, false
}

var acceptEncoding = []string{"Accept-Encoding"}

// varyOnEncoding marks a response as one that may be compressed. Vary stays one line, since some caches read only the last.
func varyOnEncoding(h http.Header) {
	if others := h["Vary"]; others != nil {
		h.Set("Vary", others[0]+", Accept-Encoding")
		return
	}
	h["Vary"] = acceptEncoding
}

// encoded marks a body as compressed.
func encoded(h http.Header, coding string) {
	h.Set("Content-Encoding", coding)
	if etag := h.Get("Etag"); etag != "" {
		h.Set("Etag", weakened(etag))
	}
}

var gzippers = sync.Pool{New: func() any {
	z, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // fails only for a bad level
	return z
}}

// underGzip compresses what write produces.
func underGzip(write func(io.Writer) error) func(*bufio.Writer) error {
	return func(out *bufio.Writer) error {
		z := gzippers.Get().(*gzip.Writer)
		defer gzippers.Put(z)
		z.Reset(out)
		if err := write(z); err != nil {
			return err
		}
		return z.Close()
	}
}

// gzipped sends the gzip stream that write produces, and reports whether it did:
// not if the client doesn't accept it, or all the compressors are busy.
func (w *reply) gzipped(r *http.Request, write func(*bufio.Writer) error) (sent bool, err error) {
	if !r.ProtoAtLeast(1, 1) || !accepts(r, "gzip") || !w.limits.gzippers.TryAcquire(1) {
		return false, nil
	}
	defer w.limits.gzippers.Release(1)
	encoded(w.Header(), "gzip")
	if r.Method == http.MethodHead {
		return true, nil
	}
	return true, w.limits.buffered(w, write)
}

// stream sends what write produces, which is of unknown length and the same
// each time, so that a client can tell if it was cut off.
func (w *reply) stream(r *http.Request, long bool, write func(io.Writer) error) error {
	varyOnEncoding(w.Header())
	if w.settle() {
		return nil
	}
	if sent, err := w.gzipped(r, underGzip(write)); sent || r.Method == http.MethodHead {
		return err
	}
	// Chunks wouldn't do: wget takes a connection that ends inside one for a success.
	length, err := w.limits.measure(r.Context(), long, write)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Length", strconv.FormatInt(int64(length), 10))
	return write(w)
}

// measure counts what write produces. No client's pace limits that work, so a long count takes its turn.
func (l *limits) measure(ctx context.Context, long bool, write func(io.Writer) error) (length byteCounter, err error) {
	if long {
		release, err := l.acquireScan(ctx)
		if err != nil {
			return 0, err
		}
		defer release()
	}
	err = write(&length)
	return length, err
}

type byteCounter int64

func (n *byteCounter) Write(p []byte) (int, error) {
	*n += byteCounter(len(p))
	return len(p), nil
}

// sendText sends a whole body, under gzip if that would save a few packets.
func (w *reply) sendText(r *http.Request, contentType []string, body []byte) error {
	w.Header()["Content-Type"] = contentType
	varyOnEncoding(w.Header())
	if len(body) > 4<<10 {
		if sent, err := w.gzipped(r, underGzip(func(w io.Writer) error { _, err := w.Write(body); return err })); sent {
			return err
		}
	}
	return w.send(contentType, body)
}

func (w *reply) sendJSON(r *http.Request, v any) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	w.speakProtocol()
	return w.sendText(r, jsonType, append(body, '\n'))
}

var jsonType = []string{"application/json"}
