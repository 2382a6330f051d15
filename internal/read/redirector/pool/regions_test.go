package pool

import (
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/maxmind/mmdbwriter"
	"github.com/maxmind/mmdbwriter/mmdbtype"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

// writeGeoIP writes a database of networks, each with a country and its continent.
func writeGeoIP(t *testing.T, networks map[string][2]string) string {
	tree := must(mmdbwriter.New(mmdbwriter.Options{IncludeReservedNetworks: true}))
	for cidr, at := range networks {
		_, network, _ := net.ParseCIDR(cidr)
		record := mmdbtype.Map{"country": mmdbtype.Map{"iso_code": mmdbtype.String(at[0])}, "continent": mmdbtype.Map{"code": mmdbtype.String(at[1])}}
		must(tree, tree.Insert(network, record))
	}
	file := must(os.Create(filepath.Join(t.TempDir(), "countries.mmdb")))
	defer file.Close()
	must(tree.WriteTo(file))
	return file.Name()
}

func TestMirrorsAreChosenByRegionAndWeight(t *testing.T) {
	geo := must(OpenGeoIP(writeGeoIP(t, map[string][2]string{
		"10.1.0.0/16": {"DE", "EU"}, "10.2.0.0/16": {"FR", "EU"}, "10.3.0.0/16": {"US", "NA"},
		"10.4.0.0/16": {"NA", "AF"}, "2001:db8::/32": {"PL", "EU"},
	})))
	const de, fr, us = "http://10.1.0.1", "http://10.2.0.1:8080/pub", "http://10.3.0.1"
	all := regions{}
	for url, weight := range map[string]float64{de: 1, fr: 3, us: 4} {
		at := geo.find(resolve(t.Context(), url)[0].Unmap())
		all.add(&Mirror{URL: url}, at, weight)
	}
	order := func(client string, seed uint64) (urls []string) {
		for m := range all.candidates(geo.find(netip.MustParseAddr(client)), seed) {
			if !slices.Contains(urls, m.URL) {
				urls = append(urls, m.URL)
			}
		}
		return urls
	}
	world := map[string]float64{de: 0.125, fr: 0.375, us: 0.5}
	for client, want := range map[string]map[string]float64{
		"10.1.9.9": {de: 1}, "2001:db8::1": {de: 0.25, fr: 0.75}, "10.4.0.1": world, "192.0.2.1": world,
	} {
		const seeds = 10_000
		got := map[string]float64{}
		for seed := range uint64(seeds) {
			got[order(client, seed)[0]] += 1.0 / seeds
		}
		if !maps.EqualFunc(got, want, func(a, b float64) bool { return max(a-b, b-a) < 0.03 }) {
			t.Errorf("%s went to %v; want %v", client, got, want)
		}
	}
	if got := order("10.2.9.9", 1); !slices.Equal(got, []string{fr, de, us}) {
		t.Errorf("a reader in France tries %v", got)
	}
}

func TestADatabaseWithNoCountriesIsRefused(t *testing.T) {
	if _, err := OpenGeoIP(writeGeoIP(t, map[string][2]string{"10.0.0.0/8": {}})); err == nil {
		t.Error("it was opened")
	}
}
