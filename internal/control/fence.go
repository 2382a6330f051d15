package control

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// Fence shows any node, leading or not, a recovery's signed key list. If the
// node is of the cluster that the recovery replaced, it stops for good.
const Fence Call[[]byte, None] = "/v1/fence"

// MaxKeyList is the largest list that fits in a [Request]: one of about 250 keys.
const MaxKeyList = 32 << 10

// A Doubt says that a member is absent, and so may have been recovered without
// the leader's knowledge. The caller asks these servers for later key lists,
// and shows what it finds in [Request.KeyList] or by [Fence].
type Doubt struct {
	KeySeq  uint64   `json:"key_seq"` // the leader's newest key list
	Absent  []string `json:"absent"`  // the URLs of those members
	Mirrors []string `json:"mirrors,omitempty"`
	// Members are the URLs of all the members, by which mirrors' addresses are judged. Release 0.4.0 sends none.
	Members []string `json:"members,omitempty"`
	// Recent says that every member was in touch seconds ago.
	Recent bool `json:"recent,omitempty"`
}

// How long servers have to tell of a recovery. Only a silent one costs that much.
const (
	// AskTimeout is what a leader gets for its first reply. So a recovered origin
	// is heard over any link on which a publish would reach it at the first try.
	AskTimeout = firstReplyTimeout
	// RecentAskTimeout keeps the wait from adding to that for an election. No request is held back for longer.
	RecentAskTimeout = 500 * time.Millisecond
)

// Ask returns the newest key list that the servers have and the leader lacks, or
// nil. The chain supplies the root key.
func (d Doubt) Ask(ctx context.Context, chain *trust.Chain) (newest []byte) {
	seq := d.KeySeq
	for answer := range d.Answers(ctx, chain) {
		if list, err := chain.OpenKeyList(answer.KeyList); err == nil && list.Seq > seq {
			seq = list.Seq
			newest = answer.KeyList
		}
	}
	return newest
}

// Servers returns the URLs of all that are to be asked.
func (d Doubt) Servers() []string { return slices.Concat(d.Absent, d.Mirrors) }

// An Answer is how the question to one server ended.
type Answer struct {
	Server   string
	KeyList  []byte // its newest, or nil if that is no news to the leader
	TimedOut bool   // it has had its full time
}

// Answers gives the servers their full time, and sends each one's answer as it comes.
func (d Doubt) Answers(ctx context.Context, chain *trust.Chain) <-chan Answer {
	urls := d.Servers()
	answers := make(chan Answer, len(urls))
	go func() {
		defer close(answers)
		ctx, cancel := context.WithTimeoutCause(ctx, AskTimeout, errSilent)
		defer cancel()
		client := wire.Guard{Origins: slices.Concat(d.Members, d.Absent), Trusted: d.Absent}.Client()
		defer client.CloseIdleConnections()
		var asking sync.WaitGroup
		for _, url := range urls {
			asking.Go(func() {
				note := wire.NewClient(url, client).LastKeyList(ctx, chain, d.KeySeq)
				answers <- Answer{Server: url, KeyList: note, TimedOut: errors.Is(context.Cause(ctx), errSilent)}
			})
		}
		asking.Wait()
	}()
	return answers
}
