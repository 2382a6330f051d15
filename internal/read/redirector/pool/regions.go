package pool

import (
	"errors"
	"iter"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"

	"github.com/oschwald/maxminddb-golang/v2"
)

// place is where an address is. A part that isn't known is empty.
type place struct {
	Country struct {
		Code string `maxminddb:"iso_code"`
	} `maxminddb:"country"`
	Continent struct {
		Code string `maxminddb:"code"`
	} `maxminddb:"continent"`
}

// regions returns the keys of the place's regions, smallest first. The last is the world's.
func (p place) regions() (keys []string) {
	if p.Country.Code != "" {
		keys = append(keys, p.Country.Code)
	}
	if p.Continent.Code != "" {
		keys = append(keys, "continent "+p.Continent.Code) // AS, AF, NA and SA are countries too
	}
	return append(keys, "")
}

// GeoIP is a database of places. A nil one knows none.
type GeoIP struct{ db *maxminddb.Reader }

// OpenGeoIP reads the whole file, since a mapped one would crash the process when it is updated in place.
func OpenGeoIP(path string) (*GeoIP, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	db, err := maxminddb.OpenBytes(data)
	if err != nil {
		return nil, err
	}
	tried := 0
	for network := range db.Networks() {
		var p place
		if network.Decode(&p) == nil && p != (place{}) {
			return &GeoIP{db: db}, nil
		}
		if tried++; tried == 1000 {
			break
		}
	}
	return nil, errors.New("it has no countries: use a Country or City database, such as GeoLite2's or DB-IP's")
}

func (g *GeoIP) find(address netip.Addr) place {
	if g == nil {
		return place{}
	}
	var p place
	_ = g.db.Lookup(address).Decode(&p) // an address that it lacks is nowhere
	return p
}

// regions has the mirrors by country and continent, and all of them under "". It never changes.
type regions map[string]*region

type region struct {
	mirrors []*Mirror
	upTo    []float64 // the weight of each mirror and all before it
}

func (rs regions) add(m *Mirror, at place, weight float64) {
	for _, key := range at.regions() {
		r := rs[key]
		if r == nil {
			r = &region{}
			rs[key] = r
		}
		r.upTo = append(r.upTo, r.weight()+weight)
		r.mirrors = append(r.mirrors, m)
	}
}

func (r *region) weight() float64 {
	if len(r.upTo) == 0 {
		return 0
	}
	return r.upTo[len(r.upTo)-1]
}

// draws is how many mirrors of a region are drawn by weight, before all are tried in turn.
const draws = 12

// candidates yields every mirror at least once, those of the client's smallest region first. The same seed gives the same order.
func (rs regions) candidates(client place, seed uint64) iter.Seq[*Mirror] {
	return func(yield func(*Mirror) bool) {
		var random rand.PCG
		random.Seed(seed, seed)
		for _, key := range client.regions() {
			r := rs[key]
			if r == nil {
				continue
			}
			i := 0
			for tried := range draws + len(r.mirrors) {
				if tried < draws {
					i, _ = slices.BinarySearch(r.upTo, float64(random.Uint64()>>11)/(1<<53)*r.weight())
				} else {
					i = (i + 1) % len(r.mirrors)
				}
				if !yield(r.mirrors[i]) {
					return
				}
			}
		}
	}
}
