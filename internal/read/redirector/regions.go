package redirector

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/oschwald/maxminddb-golang/v2"

	"github.com/harborline/slipway/internal/format/trust"
)

const (
	resolveEvery    = time.Hour
	resolvePatience = 2 * time.Second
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

// geoIP is a database of places. A nil one knows none.
type geoIP struct {
	db *maxminddb.Reader
	// hosts has the servers' places, by URL. Only the follower uses it.
	hosts map[string]located
}

type located struct {
	place
	at time.Time
}

// openGeoIP reads the whole file, since a mapped one would crash the process when it is updated in place.
func openGeoIP(path string) (*geoIP, error) {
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
			return &geoIP{db: db}, nil
		}
		if tried++; tried == 1000 {
			break
		}
	}
	return nil, errors.New("it has no countries: use a Country or City database, such as GeoLite2's or DB-IP's")
}

func (g *geoIP) find(address netip.Addr) (p place) {
	if g != nil {
		_ = g.db.Lookup(address).Decode(&p) // an address that it lacks is nowhere
	}
	return p
}

// locate returns the place of each server's address.
func (g *geoIP) locate(ctx context.Context, servers []trust.Mirror) []place {
	places := make([]place, len(servers))
	if g == nil {
		return places
	}
	ctx, cancel := context.WithTimeout(ctx, resolvePatience)
	defer cancel()
	found := make([]located, len(servers))
	var resolving sync.WaitGroup
	for i, server := range servers {
		if found[i] = g.hosts[server.URL]; time.Since(found[i].at) < resolveEvery {
			continue
		}
		resolving.Go(func() {
			address, _ := url.Parse(server.URL) // it has answered at that
			if ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", address.Hostname()); err == nil {
				found[i] = located{g.find(ips[0].Unmap()), time.Now()}
			}
		})
	}
	resolving.Wait()
	g.hosts = make(map[string]located, len(servers))
	for i, server := range servers {
		g.hosts[server.URL] = found[i]
		places[i] = found[i].place
	}
	return places
}

// group is the servers of one region.
type group struct {
	servers []trust.Mirror
	upTo    []float64 // the weight of each server and all before it
}

func groupByRegion(servers []trust.Mirror, places []place) map[string]*group {
	groups := map[string]*group{}
	for i, server := range servers {
		for _, key := range places[i].regions() {
			g := groups[key]
			if g == nil {
				g = &group{}
				groups[key] = g
			}
			g.servers = append(g.servers, server)
			g.upTo = append(g.upTo, g.weight()+server.Weight())
		}
	}
	return groups
}

func (g *group) weight() float64 {
	if len(g.upTo) == 0 {
		return 0
	}
	return g.upTo[len(g.upTo)-1]
}

// choose draws a server by weight, from the client's smallest region that has any. The table must have one.
func (t *table) choose(client place) string {
	var g *group
	for _, key := range client.regions() {
		if g = t.regions[key]; g != nil {
			break
		}
	}
	i, _ := slices.BinarySearch(g.upTo, rand.Float64()*g.weight())
	return g.servers[i].URL
}

// chooseSeveral draws up to n servers, nearest regions first.
func (t *table) chooseSeveral(client place, n int) (urls []string) {
	for _, key := range client.regions() {
		if g := t.regions[key]; g != nil {
			for _, url := range trust.Draw(g.servers, n+len(urls), rand.ExpFloat64) {
				if len(urls) < n && !slices.Contains(urls, url) {
					urls = append(urls, url)
				}
			}
		}
	}
	return urls
}
