package serve

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// maxRanges is the most ranges that one request gets, since each may cost a
// chunk's check. A request for more gets the whole file, as RFC 9110 allows.
const maxRanges = 64

// extent is the bytes of a file from one offset up to another.
type extent struct{ from, to uint64 }

// parseRanges returns the parts of a file that a Range field asks for, which
// are none if it is invalid or can't be satisfied. honour is false for a field
// that is to be ignored (RFC 9110 §14.2).
func parseRanges(field string, size uint64) (parts []extent, honour bool) {
	unit, set, _ := strings.Cut(field, "=")
	if !strings.EqualFold(unit, "bytes") || size == 0 || strings.Count(set, ",") >= maxRanges {
		return nil, false
	}
	var total uint64
	for spec := range strings.SplitSeq(set, ",") {
		spec = strings.Trim(spec, " \t")
		if spec == "" {
			continue
		}
		part, valid := parseRange(spec, size)
		if !valid {
			return nil, true
		}
		if part.from < part.to {
			parts = append(parts, part)
			total = total + part.to - part.from
		}
	}
	return parts, total <= size // overlapping ranges must not multiply the file
}

// parseRange reads FIRST-LAST, FIRST- or -LENGTH, and cuts it to the file.
func parseRange(spec string, size uint64) (part extent, valid bool) {
	first, last, dashed := strings.Cut(spec, "-")
	from, fromOK := parseOffset(first)
	to, toOK := parseOffset(last)
	switch {
	case first == "":
		return extent{size - min(to, size), size}, toOK
	case last == "":
		return extent{from, size}, dashed && fromOK
	}
	return extent{from, min(to, size-1) + 1}, fromOK && toOK && from <= to
}

// parseOffset takes a number that is too large for the largest there is.
func parseOffset(digits string) (uint64, bool) {
	n, err := strconv.ParseUint(digits, 10, 64)
	return n, err == nil || (errors.Is(err, strconv.ErrRange) && strings.Trim(digits, "0123456789") == "")
}

// ranges returns the parts of the file that a request is to get, if it isn't
// the whole. coded says that the whole might be compressed, so that a date
// doesn't tell which bytes the client has.
func (b *fileBody) ranges(r *http.Request, coded bool) (parts []extent, partial bool) {
	if validator := r.Header["If-Range"]; validator != nil && validator[0] != b.etag() {
		if date, ok := oneDate(validator); !ok || coded || date.Unix() != b.modified {
			return nil, false
		}
	}
	if r.Method != http.MethodGet {
		return nil, false
	}
	return parseRanges(r.Header.Get("Range"), b.file.Size)
}

// serveRanges sends parts of the file itself, never compressed.
func (b *fileBody) serveRanges(w *reply, parts []extent) error {
	h := w.Header()
	if len(parts) == 0 {
		h.Set("Content-Range", fmt.Sprint("bytes */", b.file.Size))
		w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
		return w.send(plainText, fmt.Appendf(nil, "the file has %d bytes\n", b.file.Size))
	}
	w.WriteHeader(http.StatusPartialContent)
	describe := func(part extent) string { return fmt.Sprintf("bytes %d-%d/%d", part.from, part.to-1, b.file.Size) }
	if part := parts[0]; len(parts) == 1 {
		h.Set("Content-Range", describe(part))
		h.Set("Content-Length", strconv.FormatUint(part.to-part.from, 10))
		return b.sendSpan(part)
	}
	boundary := rand.Text()
	heads := make([]string, len(parts))
	tail := "\r\n--" + boundary + "--\r\n"
	length := uint64(len(tail))
	for i, part := range parts {
		heads[i] = "\r\n--" + boundary + "\r\nContent-Type: " + h.Get("Content-Type") + "\r\nContent-Range: " + describe(part) + "\r\n\r\n"
		length += uint64(len(heads[i])) + part.to - part.from
	}
	h.Set("Content-Type", "multipart/byteranges; boundary="+boundary)
	h.Set("Content-Length", strconv.FormatUint(length, 10))
	return b.reader.limits.withBody(w, func(out *body) error {
		for i, part := range parts {
			_, _ = out.writer().WriteString(heads[i]) // an error sticks
			if err := b.writeSpan(out, part); err != nil {
				return err
			}
		}
		_, err := out.writer().WriteString(tail)
		return err
	})
}
