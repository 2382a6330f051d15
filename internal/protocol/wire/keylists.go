package wire

import (
	"context"
	"fmt"
	"iter"
	"strconv"

	"github.com/harborline/slipway/internal/format/trust"
)

// QueryFence asks a server that lacks a key list for that of the recovery which left it behind.
// Readers must not ask for it, since that recovery may yet be abandoned.
const QueryFence = "fence"

// keyListsAhead is how many lists [EachKeyList] asks for at once.
const keyListsAhead = 16

// EachKeyList calls take for each list from first to last, in order, until one fails. fetch is typically [Client.KeyList].
func EachKeyList(ctx context.Context, first, last uint64, fetch func(context.Context, uint64) ([]byte, error), take func(seq uint64, note []byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		note []byte
		err  error
	}
	var asked []chan reply
	for seq := first; seq <= last; seq, asked = seq+1, asked[1:] {
		for next := seq + uint64(len(asked)); next <= last && len(asked) < keyListsAhead; next++ {
			replied := make(chan reply, 1)
			asked = append(asked, replied)
			go func() {
				note, err := fetch(ctx, next)
				replied <- reply{note, err}
			}()
		}
		got := <-asked[0]
		if got.err == nil {
			got.err = take(seq, got.note)
		}
		if got.err != nil {
			return fmt.Errorf("key list %d: %w", seq, got.err)
		}
	}
	return nil
}

// KeyListOrFence is [Client.KeyList] with [QueryFence], so the list may have another number.
func (c *Client) KeyListOrFence(ctx context.Context, seq uint64) ([]byte, error) {
	return c.document(ctx, PathKeyList+strconv.FormatUint(seq, 10)+"?"+QueryFence)
}

// LastKeyList returns the newest key list above number after that the server gives and the chain's
// root key signed, or nil if there is none. It is news of a recovery or rotation, and not for a chain.
func (c *Client) LastKeyList(ctx context.Context, chain *trust.Chain, after uint64) (last []byte) {
	for note := range c.KeyListsAfter(ctx, chain, after) {
		last = note
	}
	return last
}

// KeyListsAfter yields each list on the way to [Client.LastKeyList], as it arrives.
func (c *Client) KeyListsAfter(ctx context.Context, chain *trust.Chain, after uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for seq := after; ; {
			note, err := c.KeyListOrFence(ctx, seq+1)
			if err != nil {
				return
			}
			list, err := chain.OpenKeyList(note)
			if err != nil || list.Seq <= seq || !yield(note) {
				return
			}
			seq = list.Seq
		}
	}
}
