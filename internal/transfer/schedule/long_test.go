package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// longCount objects of a chunk take a fast link 10 s.
const longCount = 780

// withPartner returns a cell of one feeder, and a partner that is above the mirror for half of the objects.
func withPartner(t *testing.T, feederRate, partnerRate float64) (_ *cell, partner *Source) {
	c := newCell(t, feederRate, partnerRate)
	c.SetRoutes(Routes{Feeders: []string{"0"}, Partners: []string{"1"}, Relays: func(id object.ID) []string {
		return []string{"0", "1"}[:1+id[1]%2]
	}})
	return c, c.relays[1]
}

func TestAPartnerAddsItsUplinkToALongTransfer(t *testing.T) {
	c, partner := withPartner(t, 8e6, 4e6)
	took := c.play(c.await(longCount, chunk), time.Minute)
	c.expect(took < 12*time.Second, "it took %v, and the feeder alone needs 15.6 s", took)
	for _, r := range to(partner, c.asked) {
		c.expect(!slices.ContainsFunc(r.Wants, func(w *Want) bool { return w.ID[1]%2 == 0 }), "it was asked for what it may be waiting for")
	}
}

func TestAPartnerHasNoPartInARoutineChange(t *testing.T) {
	c, partner := withPartner(t, 8e6, 4e6)
	c.play(c.await(64, chunk), time.Minute)
	c.expect(len(to(partner, c.asked)) == 0, "it was asked %d times", len(to(partner, c.asked)))
}

func TestABadPartnerCostsLittle(t *testing.T) {
	for name, rate := range map[string]float64{"freezes": frozen, "withholds": 0, "trickles": 20e3} {
		for _, batch := range []Batch{{Version: 1}, {Priority: Staging}} {
			c, _ := withPartner(t, fastLink, rate)
			batch.Items = c.items(longCount, chunk)
			took := c.play(c.Add(batch, c.now), time.Minute)
			c.expect(took < 10500*ms, "beside one that %s, priority %d took %v", name, batch.Priority, took)
			c.expect(len(to(c.originNode, c.asked)) == 0, "beside one that %s, the origin was asked", name)
		}
	}
}

func TestAPartnerThatLacksObjectsIsLeftAlone(t *testing.T) {
	c, partner := withPartner(t, fastLink, 0)
	job := c.await(longCount, chunk)
	c.play(job, time.Second)
	c.expect(len(to(partner, c.requests)) > 0, "it wasn't asked")
	c.lack(to(partner, c.requests)...)
	c.asked = nil
	c.play(job, parkAtPartnerFor/2)
	c.expect(len(to(partner, c.asked)) == 0, "it was asked again at once")
	c.play(job, parkAtPartnerFor)
	c.expect(len(to(partner, c.asked)) > 0, "it was never asked again")
}

func TestTheWeakestHolderDoesNotPaceALongTransfer(t *testing.T) {
	c := newCell(t, 2e6, 3.5e6, 3.5e6, 3.5e6)
	c.routes.Holders = candidates(4)
	took := c.play(c.await(longCount, chunk), time.Minute)
	c.expect(took < 11500*ms, "it took %v, and the weakest needs 15.6 s for its share", took)
}

func TestLanesAskForAboutASecondOfALongTransfer(t *testing.T) {
	c := newCell(t, 3e6, 3e6, 3e6, 3e6)
	c.play(c.await(2*longCount, chunk), 2*time.Second)
	asked := 0
	for _, r := range c.requests {
		asked += r.bytes
	}
	c.expect(asked > fastLink/2 && asked < 1.5*fastLink, "%d bytes are asked for", asked)
}

func TestOnlyWhatNobodyWaitsForIsUnhurried(t *testing.T) {
	unhurried := func(c *cell, job *Job) bool {
		c.play(job, 100*ms)
		return slices.ContainsFunc(c.requests, func(r *Request) bool { return r.Job == job && c.Unhurried(r) > 0 })
	}
	c := newCell(t, 3e6, 3e6, 3e6, 3e6)
	c.expect(!unhurried(c, c.await(64, chunk)), "a routine change is unhurried")
	c = newCell(t, 3e6, 3e6, 3e6, 3e6)
	c.expect(unhurried(c, c.await(longCount, chunk)), "a long transfer is in a hurry")
	c = newCell(t, 3e6, 3e6, 3e6, 3e6)
	fix := c.items(64, chunk)
	c.expect(unhurried(c, c.Add(Batch{Items: c.items(1000, chunk), Priority: Staging}, c.now)), "a stage is in a hurry")
	c.expect(!unhurried(c, c.Add(Batch{Items: fix, Version: 1}, c.now)), "a fix beside a stage is unhurried")
}
