package schedule

import (
	"slices"
	"testing"
	"time"
)

// fetchBeside plays a peer that shares a rate among its requests, and an origin that answers
// at once. The peer is known to be slow, and the link has been measured by it alone.
// It returns how long 450 kB took, or a minute.
func fetchBeside(t *testing.T, rate float64, version uint64) time.Duration {
	const step = 200 * ms
	b := onLink(t, rate)
	slow := b.peer("slow", near)
	slow.sawSlowness(100, b.now)
	origin := b.origin(near)
	job := b.Add(Batch{Items: b.items(15, 30_000), Version: version}, b.now)
	began := b.now
	for !job.Done() && b.now.Sub(began) < time.Minute {
		b.now = b.now.Add(step)
		running := to(slow, b.requests)
		for _, r := range running {
			b.bring(r, max(1, int(rate*step.Seconds())/len(running)))
			if r.owed() == 0 {
				b.answer(r)
			}
		}
		plan := b.Next(b.now)
		b.end(Cancelled, plan.Cancel...)
		b.answer(to(origin, plan.Start)...)
	}
	return b.now.Sub(began)
}

func TestADrippingPeerDoesNotSetItsOwnDeadline(t *testing.T) {
	for _, rate := range []float64{5, 500, 3000} {
		if took := fetchBeside(t, rate, 0); took > 10*time.Second {
			t.Errorf("at %v bytes a second, a read took %v", rate, took)
		}
		if took := fetchBeside(t, rate, 1); took > 10*time.Second {
			t.Errorf("at %v bytes a second, a sync took %v", rate, took)
		}
	}
}

func TestAReadLeavesASlowMirrorThatPassesForASlowLink(t *testing.T) {
	for _, rate := range []float64{5000, 10_000, 30_000} {
		if took := fetchBeside(t, rate, 0); took > 10*time.Second {
			t.Errorf("at %v bytes a second, a read took %v", rate, took)
		}
	}
}

func TestASlowLinkCostsTheOriginOnlyItsTrials(t *testing.T) {
	const rate, step = 20_000, 100 * ms
	b := onLink(t, rate)
	b.peer("mirror", near)
	origin := b.origin(near)
	job := b.want(100, 30_000)
	asked, began := 0, b.now
	for !job.Done() {
		b.now = b.now.Add(step)
		running := slices.Clone(b.requests)
		for _, r := range running {
			if b.bring(r, int(rate*step.Seconds())/len(running)); r.owed() == 0 {
				b.answer(r)
			}
		}
		plan := b.Next(b.now)
		b.end(Cancelled, plan.Cancel...)
		asked += len(to(origin, plan.Start))
	}
	took := b.now.Sub(began)
	b.expect(asked <= 5 && took < 160*time.Second, "150 s of bytes took %v, and %d requests to the origin", took, asked)
}
