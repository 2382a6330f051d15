//go:build ignore

// This compares ways to end a visit, on made-up clients. Run it with "go run". See journal/visits.md.
package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
)

const publishEvery = 5 * time.Minute

// A rule gives each request of one address its version.
type rule func(r visit.Request, newest uint64, now time.Time) uint64

// simple ends a visit after 15 s of silence, at an age if one is given, and at any repeated entry point if asked to.
func simple(maxAge time.Duration, onRepeat bool) rule {
	var version uint64
	var began, last time.Time
	var seen []uint32
	return func(r visit.Request, newest uint64, now time.Time) uint64 {
		if now.Sub(last) > 15*time.Second || maxAge > 0 && now.Sub(began) > maxAge || onRepeat && r.Entry != 0 && slices.Contains(seen, r.Entry) {
			version, began, seen = newest, now, nil
		}
		if last = now; onRepeat {
			seen = append(seen, r.Entry)
		}
		return version
	}
}

func rounds() rule {
	var v visit.Visit
	return func(r visit.Request, newest uint64, now time.Time) uint64 {
		v = v.Next(r, newest, now)
		return v.Version
	}
}

type request struct {
	visit.Request
	at     time.Duration
	update int
}

// update returns one command's requests. apt takes about a second. dnf asks twice for each repository, and reads its lists for up to 20 s.
func update(random *rand.Rand, dnf bool, at time.Duration, number int) (all []request) {
	add := func(entry uint32, longest time.Duration) {
		all = append(all, request{visit.Request{Entry: entry, Doubles: dnf, Ordered: true, PackageManager: true}, at, number})
		at += time.Duration(random.Int64N(int64(longest)))
	}
	for repository := range uint32(3) {
		add(repository+1, 200*time.Millisecond)
		if dnf {
			add(repository+1, 200*time.Millisecond)
			add(0, 20*time.Second)
		}
	}
	for range 3 {
		if !dnf {
			add(0, 500*time.Millisecond)
		}
	}
	return all
}

func main() {
	const updates = 200_000
	for _, w := range []struct {
		name   string
		dnf    bool
		shared bool
		gap    time.Duration
	}{
		{"lone apt, 10 s apart", false, false, 10 * time.Second},
		{"lone dnf, 10 s apart", true, false, 10 * time.Second},
		{"lone dnf, 1 h apart", true, false, time.Hour},
		{"shared apt, every 10 s", false, true, 10 * time.Second},
		{"shared apt, every 1 s", false, true, time.Second},
		{"shared apt, every 0.1 s", false, true, time.Second / 10},
		{"shared dnf, every 10 s", true, true, 10 * time.Second},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		var requests []request
		var at time.Duration
		for n := range updates {
			at += time.Duration(random.ExpFloat64() * float64(w.gap))
			requests = append(requests, update(random, w.dnf, at, n)...)
			if !w.shared {
				at = requests[len(requests)-1].at
			}
		}
		slices.SortStableFunc(requests, func(a, b request) int { return cmp.Compare(a.at, b.at) })
		fmt.Print("| ", w.name)
		for _, next := range []rule{simple(0, false), simple(time.Minute, false), simple(0, true), rounds()} {
			first, mixed, stalest := map[int]uint64{}, map[int]bool{}, time.Duration(0)
			for _, r := range requests {
				version := next(r.Request, uint64(r.at/publishEvery)+1, time.Unix(1e9, 0).Add(r.at))
				if first[r.update] == 0 {
					first[r.update], stalest = version, max(stalest, r.at-time.Duration(version)*publishEvery)
				} else if first[r.update] != version {
					mixed[r.update] = true
				}
			}
			fmt.Printf(" | %.2f%% (%d), %v", 100*float64(len(mixed))/updates, len(mixed), stalest.Round(time.Second))
		}
		fmt.Println(" |")
	}
}
