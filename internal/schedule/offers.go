package schedule

import (
	"slices"

	"github.com/harborline/slipway/internal/object"
)

// rememberedOffers is the least number of a peer's offers that are kept for
// objects that aren't wanted yet. Twice as many take about 300 kB. A peer that is
// further ahead than that is found by a probe.
const rememberedOffers = 16 << 10

// offers is a set that forgets its older half when it is full.
type offers struct{ newer, older map[object.Hint]struct{} }

func (o *offers) add(hint object.Hint) {
	if o.newer == nil || len(o.newer) >= rememberedOffers {
		o.older = o.newer
		o.newer = map[object.Hint]struct{}{}
	}
	o.newer[hint] = struct{}{}
}

func (o *offers) has(hint object.Hint) bool {
	_, inNewer := o.newer[hint]
	_, inOlder := o.older[hint]
	return inNewer || inOlder
}

// Offer notes that a peer says it holds a version whole, and has received some
// objects. It reports whether that offers anything that is wanted.
func (s *Scheduler) Offer(peer *Source, whole uint64, hints []object.Hint) (wanted bool) {
	for _, job := range s.jobs {
		if peer.whole < job.Version && job.Version <= whole {
			wanted = true
			for _, want := range job.wants {
				want.offeredBy(peer)
			}
		}
	}
	peer.whole = whole
	if peer.Role != LastResort {
		s.supply.hear()
	}
	for _, hint := range hints {
		peer.offers.add(hint)
		for _, want := range s.awaited[hint] {
			want.offeredBy(peer)
			wanted = true
		}
	}
	return wanted
}

// offeredBy notes an offer. The peer may have received the object since it last
// lacked it. But one that has broken its word is not believed again, or it could
// keep the receiver asking for ever. A last resort is asked by share, not by offer.
func (w *Want) offeredBy(peer *Source) {
	if w.offered&peer.bit == 0 {
		w.refused &^= peer.bit
	}
	if peer.Role != LastResort {
		w.offered |= peer.bit
	}
}

// await matches an object against past offers, and those to come.
func (s *Scheduler) await(w *Want) {
	hint := w.ID.Hint()
	s.awaited[hint] = append(s.awaited[hint], w)
	for _, source := range s.sources {
		if source.offers.has(hint) {
			w.offeredBy(source)
		}
	}
}

func (s *Scheduler) stopAwaiting(w *Want) {
	hint := w.ID.Hint()
	others := slices.DeleteFunc(s.awaited[hint], func(other *Want) bool { return other == w })
	if len(others) == 0 {
		delete(s.awaited, hint)
	} else {
		s.awaited[hint] = others
	}
}
