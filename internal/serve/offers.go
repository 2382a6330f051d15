package serve

import (
	"bufio"
	"net/http"
	"strconv"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/wire"
)

// offers answers GET /offers with a stream that says what this server holds.
func (s *Server) offers(w *reply, r *http.Request, _ string) error {
	ctx, cancel := s.untilStopping(r)
	defer cancel()
	w.speakProtocol()
	if r.Method == http.MethodHead {
		return nil
	}
	err := s.Board.Offers(ctx, func(offer wire.Offer) error {
		if _, err := w.Write(offer.Append(nil)); err != nil {
			return err
		}
		return w.flush()
	})
	if ctx.Err() != nil {
		return nil // this is how the stream ends
	}
	return err
}

// parts answers GET /parts/HEX with a record's header and some of its data. Like
// a whole record it goes out unhashed, since whoever asks by hash checks it.
func (s *Server) parts(w *reply, r *http.Request, hex string) error {
	id, err := object.ParseID(hex)
	if err != nil {
		return badRequest(err)
	}
	query := r.URL.Query()
	span, err := wire.ParseSpan(query)
	if err != nil {
		return badRequest(err)
	}
	if s.rationed(query, []object.ID{id}, float64(span.To-span.From)/float64(span.Of)) {
		return refuseParts(w, query)
	}
	if span.From == 0 {
		s.want(id)
	}
	w.speakProtocol()
	return s.limits.buffered(w, func(out *bufio.Writer) error {
		setLength := func(length int) { w.Header().Set("Content-Length", strconv.Itoa(length)) }
		held, err := s.bufferedSender(r.Context(), w, out).sendRecord(id, span, setLength)
		if err != nil {
			return err
		}
		if held {
			return nil
		}
		// One that is damaged counts as absent; the store has noted it.
		return w.send(octetStream, object.Record{ID: id, Codec: object.Missing}.Append(nil))
	})
}
