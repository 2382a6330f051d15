package serve

import (
	"errors"
	"hash/crc32"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
)

// wholeRecord is the span of all of a record's data.
var wholeRecord = object.Span{To: 1, Of: 1}

var errContentChanged = errors.New("the stored form changed while it was being sent")

// sendRecord writes an object's header and a span of its data, as they are stored. It first tells
// announce their length. If the store can't give the object, or may not, it writes nothing and held is false.
func (s *sender) sendRecord(id object.ID, span object.Span, announce func(length int)) (held bool, err error) {
	out := s.body.writer()
	if out.Available() < 2*object.MaxHeaderSize { // announce may write a few bytes too
		if err := out.Flush(); err != nil {
			return false, err
		}
	}
	s.reader.fetchContained(s.ctx, id)
	var first uint32
	err = s.send(func(buf []byte) (piece, error) {
		if err := s.reader.gate.beginObject(s.reply, id); err != nil {
			return piece{}, err
		}
		record, at, err := s.cursor.Locate(id, buf)
		if err != nil {
			return piece{}, err
		}
		from, _ := object.PartBounds(len(record.Data), span.From, span.Of)
		p := piece{record.Data, at}.slice(from, from+len(span.Cut(record.Data)))
		if !held {
			held = true
			first = storedForm(record)
			header := record.AppendHeader(make([]byte, 0, object.MaxHeaderSize))
			announce(len(header) + len(p.data))
			_, err = out.Write(header) // only copies
		} else if storedForm(record) != first {
			err = errContentChanged
		}
		return p, err
	})
	if isIndexFault(err) {
		return held, err // it may well have the object, and a recovery takes a denial as final
	}
	if !held {
		return false, s.ctx.Err()
	}
	return true, err
}

// storedForm tells one encoding of an object from another, which a repair may have put in its place.
func storedForm(r object.Record) uint32 {
	if r.Codec == object.Raw {
		return 0
	}
	return crc32.ChecksumIEEE(r.Data) | 1
}

func isIndexFault(err error) bool {
	return errors.Is(err, store.ErrIndexDamaged) || errors.Is(err, store.ErrRebuilding)
}
