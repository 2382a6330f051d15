package wire

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/shred"
)

const (
	// PathShreds is a lane: an endless reply in which a feeder sends shreds of each new bundle.
	PathShreds = "/shreds"
	// PathMoreShreds changes what a subscription's lanes send of one bundle.
	PathMoreShreds = "/more-shreds"
	// PushEvery is the longest that a lane stays silent.
	PushEvery = 20 * time.Second
	// MaxAskBytes bounds the body of that request.
	MaxAskBytes = 4 << 10
)

// A Subscription is what all of a receiver's lanes at one feeder have in common.
type Subscription struct {
	// ID is random, and known only to the two.
	ID uint64
	// After is the last version whose bundle the receiver has no need of. Later ones are sent even if they have begun.
	After uint64
	// Slots are the shreds to send unasked.
	Slots shred.Slots
	// Rate, unless zero, is the most for the lanes to send together.
	Rate units.Rate
	// LeaderSlots are sent unasked too, by the node that leads the origin. Release 0.8.0 ignores them.
	LeaderSlots shred.Slots
}

// ParseSubscription reads a Subscription from a lane's query.
func ParseSubscription(q url.Values) (Subscription, error) {
	id, errID := ParseNumber(q, "id")
	after, errAfter := ParseNumber(q, "after")
	slots, errSlots := ParseNumber(q, "slots")
	rate, errRate := ParseNumber(q, "rate")
	leaderSlots, errLeader := ParseNumber(q, "leader-slots")
	return Subscription{id, after, shred.Slots(slots), units.Rate(rate), shred.Slots(leaderSlots)}, errors.Join(errID, errAfter, errSlots, errRate, errLeader)
}

// A FrameKind says what a frame in a lane holds. A frame is its kind, its length in two bytes, and that many bytes.
type FrameKind byte

// A reader skips frames of other kinds.
const (
	// FrameAlive is empty. A lane begins with one, and is never silent for longer than [PushEvery].
	FrameAlive FrameKind = iota
	// FrameNote has the signed note of the bundle to which the lane's next shreds belong.
	FrameNote
	FrameShred
)

// FrameHeaderSize is the bytes before a frame's body.
const FrameHeaderSize = 3

// AppendFrame appends one frame.
func AppendFrame(dst []byte, kind FrameKind, body []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(dst, byte(kind)), uint16(len(body))), body...)
}

// Shreds opens a lane, and calls each with its frames until ctx ends or it breaks. A frame's body is the caller's to keep.
func (c *Client) Shreds(ctx context.Context, s Subscription, each func(kind FrameKind, body []byte) error) error {
	query := url.Values{"id": {decimal(s.ID)}, "after": {decimal(s.After)}, "slots": {decimal(uint64(s.Slots))}, "rate": {decimal(uint64(s.Rate))}}
	if s.LeaderSlots != 0 {
		query.Set("leader-slots", decimal(uint64(s.LeaderSlots)))
	}
	return c.do(ctx, request{path: PathShreds, query: query, silence: PushEvery, versioned: true, once: true}, func(body io.Reader) error {
		r := bufio.NewReaderSize(body, 16) // a frame's body goes straight to its own memory
		for {
			var header [FrameHeaderSize]byte
			if _, err := io.ReadFull(r, header[:]); err != nil {
				return err
			}
			length := int(binary.BigEndian.Uint16(header[1:]))
			if length > shred.MaxSize {
				return fmt.Errorf("a frame has %d bytes; the limit is %d", length, shred.MaxSize)
			}
			frame := make([]byte, length)
			if _, err := io.ReadFull(r, frame); err != nil {
				return err
			}
			if err := each(FrameKind(header[0]), frame); err != nil {
				return callerError{err}
			}
		}
	})
}

// An Ask is a receiver's word to a feeder about one bundle.
type Ask struct {
	// Bundle is its [trust.Bundle.ID].
	Subscription, Bundle uint64
	// More are further shreds to send, in order. With none, the feeder is to send no more at all.
	More []int
}

// ParseAsk reads an Ask from a request.
func ParseAsk(q url.Values, body []byte) (Ask, error) {
	id, errID := ParseNumber(q, "id")
	bundle, errBundle := ParseNumber(q, "bundle")
	if len(body)%2 != 0 {
		return Ask{}, errors.New("each shred's index takes two bytes")
	}
	ask := Ask{Subscription: id, Bundle: bundle}
	for ; len(body) > 0; body = body[2:] {
		ask.More = append(ask.More, int(binary.BigEndian.Uint16(body)))
	}
	return ask, errors.Join(errID, errBundle)
}

// AskForShreds sends an Ask.
func (c *Client) AskForShreds(ctx context.Context, ask Ask) error {
	body := []byte{}
	for _, index := range ask.More {
		body = binary.BigEndian.AppendUint16(body, uint16(index))
	}
	query := url.Values{"id": {decimal(ask.Subscription)}, "bundle": {decimal(ask.Bundle)}}
	return c.do(ctx, request{path: PathMoreShreds, query: query, body: body, versioned: true, once: true}, func(io.Reader) error { return nil })
}

func decimal(n uint64) string { return strconv.FormatUint(n, 10) }
