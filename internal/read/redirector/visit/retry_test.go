package visit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A fate is what becomes of a request at a redirector that may fail.
type fate int

const (
	answered fate = iota
	// unheard is one that the other redirectors never learn of.
	unheard
	// unanswered is one whose redirector fails just after the visit has taken it.
	unanswered
	// owed and cut break off after a while. Only the second's redirector lives to say so.
	owed
	cut
	// endsLate is owed by a redirector that was frozen, and comesLate has waited for one. Either tells the visit at any later time.
	endsLate
	comesLate
	fates
)

// A serial pacman tries each database at up to three redirectors, while versions that change none of them land all the time.
func TestAnUpdateThatRetriesNamesOneVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
	now := time.Unix(1e9, 0)
	offer := func() Offer {
		return Offer{uint64(now.UnixMilli()), func(string, uint64, uint64) bool { return false }}
	}
	var v Visit
	var late []event
	wait := func(d time.Duration) {
		end := now.Add(d)
		slices.SortFunc(late, func(a, b event) int { return a.at.Compare(b.at) })
		for ; len(late) > 0 && late[0].at.Before(end); late = late[1:] {
			now = late[0].at
			late[0].do()
		}
		now = end
	}
	try := func(r Request, f fate) {
		wait(time.Millisecond + upTo(50*time.Millisecond))
		takes := upTo(10 * second)
		if f != unheard && f != comesLate {
			v = v.Ask(r, offer(), now)
		}
		switch f {
		case answered:
			return
		case unheard, unanswered, comesLate:
		case owed, cut, endsLate:
			v = v.Sending(r.Path, now)
		}
		wait(takes)
		switch f {
		case cut:
			v = v.Sent(r.Path, false, now)
		case endsLate:
			late = append(late, event{at: now.Add(upTo(20 * second)), do: func() { v = v.Sent(r.Path, false, now) }})
		case comesLate:
			r.Looks = true // its client has hung up
			late = append(late, event{at: now.Add(upTo(20 * second)), do: func() { v = v.Ask(r, offer(), now) }})
		}
	}
	const commands = 20_000
	var split, fresh int
	for range commands {
		wait(Pause + upTo(2*second))
		began := offer().Version
		var named []uint64
		for _, name := range []string{"core.db", "extra.db", "last.db"} {
			r := Request{Path: name, Role: Entry, Overlaps: true}
			for tries := 1; tries < 3 && random.IntN(5) == 0; tries++ {
				try(r, unheard+fate(random.IntN(int(fates-unheard))))
			}
			try(r, answered)
			named = append(named, v.Named(name, offer()))
			if name == "extra.db" {
				v = v.Sending(name, now)
				wait(upTo(6 * second))
				v = v.Sent(name, true, now)
			}
		}
		if len(slices.Compact(named)) > 1 {
			split++
		}
		if named[0] >= began {
			fresh++
		}
	}
	if split > 0 || fresh < commands*95/100 {
		t.Errorf("of %d commands, %d name two versions, and %d the newest", commands, split, fresh)
	}
}
