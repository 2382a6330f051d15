package demand

import "time"

const (
	// A group is starved if a holder and at least manyFellows others send under crawlRate between them, in bytes
	// a second. Fewer can turn to the origin, and at a higher rate asking costs it little.
	manyFellows = 4
	crawlRate   = 500e3
	// A crawl is given up once crawlTicks have brought under 1/crawlShare of its usual pace, as when some fellows have stopped.
	crawlTicks, crawlShare = int(6 * time.Second / Tick), 4
)

// A group is what a holder has had from the origin and its fellows.
type group struct {
	fellows    int
	got, share int     // of its own shreds
	others     int     // shreds from its fellows
	best       float64 // the progress of the fellow that is furthest on
}

func (d *Demand) group() (g group) {
	for i := range d.feeders {
		if f := &d.feeders[i]; f.Origin {
			g.got, g.share = g.got+f.Shreds, g.share+f.share
		} else if f.Holder != 0 && !f.Absent {
			g.fellows, g.others, g.best = g.fellows+1, g.others+f.Shreds, max(g.best, f.progress())
		}
	}
	return g
}

// groupStarved reports whether the mirror is a holder whose own uplink seems as slow as all its fellows'. Asking
// would then be no quicker, and the origin would have to send every share again, as objects. So the push crawls on.
func (d *Demand) groupStarved(now time.Time) bool {
	g := d.group()
	rate := float64(g.others*d.layout.ShredSize()) / now.Sub(d.samples[0].at).Seconds()
	return g.fellows >= manyFellows && rate < crawlRate && lagFactor*g.best < 1 && 2*g.got > g.share && d.passed < min(g.got, g.share)
}

// reviewCrawl reports whether a crawl should be given up. It ends one whose uplinks have recovered.
func (d *Demand) reviewCrawl() (stalled bool) {
	if pace, _ := d.pace(stallTicks); pace >= leastPace {
		d.crawlsFrom = 0
		return false
	}
	ticks := len(d.samples) - d.crawlsFrom
	recent, _ := d.pace(crawlTicks)
	usual, _ := d.pace(ticks)
	return ticks >= crawlTicks && crawlShare*recent <= usual
}
