package fleet

import (
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// maxHand bounds the parts for one stream, and so the memory that a slow one holds. The holder asks for the rest.
const maxHand = 128

// Dealt is one part of an object that is to be pushed.
type Dealt struct {
	ID   object.ID
	Span object.Span
	// After is when it is sent, from the commit.
	After time.Duration
}

// Deal divides a holder's share of a version's new objects among its streams. Each gets one part's
// worth in turn, which a cold connection carries at once. Every origin node comes to the same result.
func (p Plan) Deal(objects []schedule.Item, streams int) [][]Dealt {
	var own []schedule.Item
	var ownBytes, allBytes int
	for _, item := range objects {
		allBytes += item.Size
		if p.Holds(item.ID) {
			own = append(own, item)
			ownBytes += item.Size
		}
	}
	hands := make([][]Dealt, streams)
	var turn, inTurn, before int
	for _, item := range own {
		parts := schedule.PartsOf(item.Size)
		for i := range parts {
			size := item.Size / parts
			if inTurn > 0 && schedule.PartsOf(inTurn+size) > 1 {
				turn++
				before += inTurn
				inTurn = 0
			}
			inTurn += size
			seconds := float64(before) / float64(ownBytes) * float64(allBytes) / schedule.PushRate
			dealt := Dealt{item.ID, object.Span{From: i, To: i + 1, Of: parts}, time.Duration(seconds * float64(time.Second))}
			if hand := &hands[turn%streams]; len(*hand) < maxHand {
				*hand = append(*hand, dealt)
			}
		}
	}
	return hands
}
