package serve

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

var errNoSuchObject = refusal{http.StatusNotFound, "this server has no such object"}

// The objectHandler gives clients and mirrors the objects that they ask for, as far as the gate allows.
type objectHandler struct {
	board    *bulletin.Board
	versions *versionGate
	gate     *objectGate
	reader   *storeReader
	limits   *limits
	rationer *rationer
	relay    Relay // or nil
	stopping context.Context
}

// object answers GET /objects/HEX with an object's plain, verified bytes.
func (o *objectHandler) object(w *reply, r *http.Request, hex string) error {
	id, err := object.ParseID(hex)
	if err != nil {
		return refusal{http.StatusNotFound, "an object's name is its SHA-256 in hexadecimal"}
	}
	if order, banned := o.gate.orderAgainst(id); banned {
		return order.Err()
	}
	o.reader.want(id)
	h := w.Header()
	h["Content-Type"] = octetStream
	h["Cache-Control"] = forever
	h["Content-Security-Policy"] = sandbox
	h.Set("Etag", `"`+id.String()+`"`)
	return o.limits.buffered(w, func(out *bufio.Writer) error {
		sender := o.reader.bufferedSender(r.Context(), w, out)
		return sender.send(func(buf []byte) (piece, error) {
			if err := o.gate.beginObject(w, id); err != nil {
				return piece{}, err
			}
			p, err := sender.plain(id, buf)
			if errors.Is(err, fail.ErrNotFound) && o.reader.fetcher == nil {
				return p, errNoSuchObject
			}
			h.Set("Content-Length", strconv.Itoa(len(p.data)))
			return p, err
		})
	})
}

// objects answers POST /objects. Records go out as they are stored, unhashed,
// since whoever asks by hash checks it.
func (o *objectHandler) objects(w *reply, r *http.Request, _ string) error {
	query := r.URL.Query()
	parking, err := o.parkingFor(query)
	if err != nil {
		return badRequest(err)
	}
	body, release, err := o.limits.readBody(w, r, wire.MaxBatch*wire.IDSize)
	if err != nil {
		return err
	}
	defer release()
	ids, err := wire.ParseIDs(body)
	if err != nil {
		return badRequest(err)
	}
	if o.rationer.rationed(query, ids, 1) {
		return refuseCopy(w)
	}
	w.speakProtocol()
	return o.limits.buffered(w, func(out *bufio.Writer) error {
		b := &batch{reader: o.reader, ctx: r.Context(), reply: w, out: out}
		if parking.wait == 0 || o.reader.fetcher != nil {
			return b.sendAll(ids)
		}
		return b.relay(ids, parking)
	})
}

// parts answers GET /parts/HEX with a record's header and some of its data. Like
// a whole record it goes out unhashed, since whoever asks by hash checks it.
func (o *objectHandler) parts(w *reply, r *http.Request, hex string) error {
	id, err := object.ParseID(hex)
	if err != nil {
		return badRequest(err)
	}
	query := r.URL.Query()
	span, err := wire.ParseSpan(query)
	if err != nil {
		return badRequest(err)
	}
	if o.rationer.rationed(query, []object.ID{id}, float64(span.To-span.From)/float64(span.Of)) {
		return refuseCopy(w)
	}
	if span.From == 0 {
		o.reader.want(id)
	}
	w.speakProtocol()
	return o.limits.buffered(w, func(out *bufio.Writer) error {
		setLength := func(length int) { w.Header().Set("Content-Length", strconv.Itoa(length)) }
		held, err := o.reader.bufferedSender(r.Context(), w, out).sendRecord(id, span, setLength)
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

// batch is a reply made of records.
type batch struct {
	reader *storeReader
	ctx    context.Context
	reply  *reply
	out    *bufio.Writer
	sender *sender // nil until it is needed
	bytes  int     // of the records sent
}

// sendIfHeld sends an object's record if the store can give it. One that is
// damaged counts as absent; the store has noted it.
func (b *batch) sendIfHeld(id object.ID) (held bool, err error) {
	if b.sender == nil {
		b.sender = b.reader.bufferedSender(b.ctx, b.reply, b.out)
	}
	return b.sender.sendRecord(id, wholeRecord, func(length int) { b.bytes += length })
}

func (b *batch) write(rec object.Record) error {
	n, err := b.out.Write(rec.Append(b.out.AvailableBuffer()))
	b.bytes += n
	return err
}

// sendAll answers for each id in turn, with Missing if need be.
func (b *batch) sendAll(ids []object.ID) error {
	for i, id := range ids {
		if i%wantedAtOnce == 0 {
			b.reader.want(ids[i:min(i+wantedAtOnce, len(ids))]...)
		}
		held, err := b.sendIfHeld(id)
		if !held && isIndexFault(err) {
			continue // the answer ends short, which denies nothing
		}
		if err != nil {
			return err
		}
		if !held {
			if err := b.write(object.Record{ID: id, Codec: object.Missing}); err != nil {
				return err
			}
		}
	}
	return nil
}
