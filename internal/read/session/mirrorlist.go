package session

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
)

// listAgePerMirror sets how old a cached mirror list may grow, so that the
// cost of refreshing it doesn't depend on its length: an hour at 600 mirrors.
const listAgePerMirror = 6 * time.Second

// mirrorList is a signed list that was verified when it arrived.
//
// Its key may have been retired since. It is then replaced as soon as any server
// has a list under the current key. Until then it stays in use, for without it a
// client would know no mirror, just when the origin might be down.
type mirrorList struct {
	trust.MirrorList
	retired bool
	keySeq  uint64 // the length of the chain by which retired was judged
}

// mirrorList returns the cached list, if there is one.
func (r *Reader) mirrorList() (list mirrorList, have bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	chain := r.state.chain()
	if r.listed != nil && r.listed.keySeq == chain.Seq() {
		return *r.listed, true
	}
	note, _ := os.ReadFile(r.state.path("mirrors"))
	list.keySeq = chain.Seq()
	var err error
	list.MirrorList, err = chain.OpenMirrors(note)
	if errors.Is(err, trust.ErrRetiredKey) {
		list.retired = true
		list.MirrorList, err = trust.ParseMirrors(note)
	}
	if err != nil {
		return mirrorList{}, false
	}
	r.listed = &list
	return list, true
}

// refreshList fetches the mirror list, and caches it if it is newer. Most callers
// can do without: the old list and the origin remain. A server that gives an older
// list than it offered has failed, so that a false offer can't keep the others unasked.
func (r *Reader) refreshList(ctx context.Context, waves [][]*wire.Client, offers ...listOffer) error {
	type signedList struct {
		mirrorList
		note []byte
	}
	fetched, from, err := hedge.First(ctx, waves, func(ctx context.Context, c *wire.Client) (got signedList, err error) {
		if got.note, err = c.Mirrors(ctx); err != nil {
			return got, err
		}
		got.MirrorList, err = verify(ctx, r, c, got.note, func(chain *trust.Chain, note []byte) (trust.MirrorList, error) {
			got.keySeq = chain.Seq()
			return chain.OpenMirrors(note)
		})
		if err != nil {
			return got, err
		}
		if slices.ContainsFunc(offers, func(o listOffer) bool { return o.from == c && got.Time.Before(o.at) }) {
			return got, errors.New("its mirror list is older than it said")
		}
		return got, nil
	})
	if err != nil {
		return fmt.Errorf("no server gave the mirror list: %w", err)
	}
	old, have := r.mirrorList()
	// The origin may have forgotten a list from the future, and so never pass it.
	overruled := trust.InFuture(old.Time) && r.known().IsOrigin(from)
	if have && !old.retired && !fetched.Time.After(old.Time) && !overruled {
		return nil
	}
	err = durable.WriteFile(r.state.path("mirrors"), fetched.note, 0o644)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.listed = &fetched.mirrorList
	return err
}

// A listOffer is a server's claim that it has a mirror list of that time.
type listOffer struct {
	from *wire.Client
	at   time.Time // zero if it has none
}

// listOffers returns the offers that came with the heads, latest first.
func listOffers(replies []hedge.Reply[offer]) (offers []listOffer) {
	for _, reply := range replies {
		if reply.Err == nil {
			offers = append(offers, reply.Value.lists...)
		}
	}
	offers = slices.DeleteFunc(offers, func(o listOffer) bool { return o.at.IsZero() })
	slices.SortStableFunc(offers, func(a, b listOffer) int { return b.at.Compare(a.at) })
	return offers
}

// listSources returns whom to ask for a better list than the cached one, or nil if the offers show none.
func (r *Reader) listSources(offers []listOffer, set serverset.Set) (waves [][]*wire.Client) {
	list, _ := r.mirrorList()
	for _, offered := range offers {
		if list.retired || offered.at.After(list.Time) {
			waves = append(waves, []*wire.Client{offered.from})
		}
	}
	if waves != nil || len(offers) > 0 && offers[0].at.Before(list.Time) && trust.InFuture(list.Time) {
		return append(waves, hedge.Waves(set.Origins, 1)...)
	}
	return nil
}

// listAged reports whether the cached list has had its time. A session checks what
// mirrors give, so it can do with an older list than a stock tool can.
func (r *Reader) listAged() bool {
	list, _ := r.mirrorList()
	return list.retired || time.Since(list.Time).Abs() > time.Duration(len(list.Mirrors))*listAgePerMirror
}

// OriginsList returns the mirror list that the origin offers now.
func (r *Reader) OriginsList(ctx context.Context) (trust.MirrorList, error) {
	return retry(ctx, r, true, func(ctx context.Context) (trust.MirrorList, error) {
		err := r.refreshList(ctx, hedge.Waves(r.servers(r.known().OriginURLs), 1))
		list, _ := r.mirrorList()
		return list.MirrorList, err
	})
}
