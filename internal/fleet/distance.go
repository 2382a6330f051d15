package fleet

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"time"
)

// landmarkCount is how many servers each mirror takes its round trips to.
const landmarkCount = 8

// position is a host's round trips to the landmarks, in seconds. Zero is unknown.
type position [landmarkCount]float64

// distance estimates the round trip between two hosts, which is no less than the
// difference of theirs to any landmark, and no more than the sum. It is zero if
// they have no landmark in common.
func (p *position) distance(q *position) float64 {
	least, most := 0.0, math.Inf(1)
	for i := range p {
		if p[i] > 0 && q[i] > 0 {
			least, most = max(least, math.Abs(p[i]-q[i])), min(most, p[i]+q[i])
		}
	}
	if math.IsInf(most, 1) {
		return 0
	}
	return (least + most) / 2
}

// chooseLandmarks returns an origin node and then some relays. They are scattered
// by a hash, so that they seldom change and every leader picks the same.
func (r *Register) chooseLandmarks(now time.Time) (urls []string) {
	if len(r.origins) == 0 {
		return nil
	}
	relays := slices.DeleteFunc(slices.Clone(r.sorted), func(m *member) bool { return !m.alive(now) || !m.relays(now) })
	hash := func(m *member) uint32 { return crc32.ChecksumIEEE([]byte(m.name)) * 2654435761 }
	slices.SortStableFunc(relays, func(a, b *member) int { return cmp.Compare(hash(a), hash(b)) })
	urls = append(urls, slices.Min(r.origins))
	for _, m := range relays[:min(len(relays), landmarkCount-1)] {
		urls = append(urls, m.URL)
	}
	return urls
}

// positionOf also reports whether m has tried every landmark.
func (r *Register) positionOf(m *member) (p position, complete bool) {
	complete = true
	for i, url := range r.landmarks {
		roundTrip, tried := m.RoundTrips[url]
		p[i], complete = max(0, roundTrip.Seconds()), complete && tried
	}
	return p, complete
}
