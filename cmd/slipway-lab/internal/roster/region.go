package roster

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Region is where a host of the Internet fleet is. It serves as a command-line flag.
type Region string

// The origin is a region of its own, close to EU.
const (
	Origin Region = "origin"
	EU     Region = "eu"
	US     Region = "us"
	Asia   Region = "asia"
)

// Regions are those that have mirrors and clients.
var Regions = []Region{EU, US, Asia}

// Percent returns the region's share of the mirrors, and of the clients.
func (r Region) Percent() int { return map[Region]int{EU: 45, US: 35, Asia: 20}[r] }

// Set parses a region.
func (r *Region) Set(text string) error {
	if !slices.Contains(Regions, Region(text)) {
		return fmt.Errorf("%q is not a region: use eu, us or asia", text)
	}
	*r = Region(text)
	return nil
}

func (r Region) String() string { return string(r) }

// Type names the flag's argument in help.
func (Region) Type() string { return "region" }

// Path is the way between two hosts.
type Path struct {
	RoundTrip time.Duration
	Loss      float64 // the share of packets lost at random, each way
}

var paths = map[[2]Region]Path{
	{Origin, EU}:   {10 * time.Millisecond, 0.0001},
	{Origin, US}:   {90 * time.Millisecond, 0.001},
	{Origin, Asia}: {150 * time.Millisecond, 0.005},
	{EU, EU}:       {20 * time.Millisecond, 0.0005},
	{EU, US}:       {90 * time.Millisecond, 0.001},
	{EU, Asia}:     {150 * time.Millisecond, 0.005},
	{US, US}:       {30 * time.Millisecond, 0.0005},
	{US, Asia}:     {130 * time.Millisecond, 0.005},
	{Asia, Asia}:   {40 * time.Millisecond, 0.001},
}

// Between returns the path from one region to another.
func Between(a, b Region) Path { return cmp.Or(paths[[2]Region{a, b}], paths[[2]Region{b, a}]) }

// Detour returns what a slow mirror's own link adds to every round trip.
func (m Mirror) Detour() time.Duration {
	return map[int]time.Duration{10: 50 * time.Millisecond, 1: 100 * time.Millisecond}[m.Mbit]
}

// Internet returns the [Standard] mirrors, with each class and its relays
// spread over the regions by their shares.
func Internet(n int, seed uint64) []Mirror {
	mirrors := Standard(n, seed)
	order := make([]*Mirror, n)
	for i := range mirrors {
		order[i] = &mirrors[i]
	}
	slices.SortStableFunc(order, func(a, b *Mirror) int { return cmp.Compare(b.Rank(), a.Rank()) })
	owed := map[Region]int{} // in hundredths of a mirror
	for _, m := range order {
		for _, r := range Regions {
			owed[r] += r.Percent()
		}
		m.Region = slices.MaxFunc(Regions, func(a, b Region) int { return cmp.Compare(owed[a], owed[b]) })
		owed[m.Region] -= 100
	}
	return mirrors
}
