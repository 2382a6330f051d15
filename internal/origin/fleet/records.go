package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// RecordDays is how many days of uptime and traffic a [Record] has, today included.
	RecordDays = 30
	day        = 24 * time.Hour
	// longestGap is the most time between two check-ins that counts as up.
	longestGap = 3 * longestInterval
)

// A Profile is what a volunteer says of a server. It is only ever shown as text.
type Profile struct {
	Sponsor string `json:"sponsor,omitempty"`
	// Country is a code of ISO 3166, such as NO.
	Country string `json:"country,omitempty"`
	// Contact is for the admin and registrars alone, so no [View] has it.
	Contact string `json:"contact,omitempty"`
}

// A Record is what is remembered of a mirror or a cache for as long as its grant lasts.
type Record struct {
	Profile
	Release   string    `json:"release,omitempty"`
	URL       string    `json:"url,omitempty"`
	FirstSeen time.Time `json:"first_seen"`
	LastSeen  time.Time `json:"last_seen"`
	// Sent is [Report.Sent] at LastSeen. With it, the next check-in makes up for any that an old copy lacks.
	Sent uint64 `json:"counter,omitempty"`
	// Days has those on which it was up, oldest first.
	Days []Day `json:"days,omitempty"`
}

// A Day is one server's, in UTC.
type Day struct {
	// Number counts from 1970.
	Number int64 `json:"day"`
	// Up is in milliseconds.
	Up   int64  `json:"up"`
	Sent uint64 `json:"sent,omitempty"`
}

func dayOf(t time.Time) int64 { return t.Unix() / int64(day/time.Second) }

func startOf(number int64) time.Time { return time.Unix(number*int64(day/time.Second), 0) }

// day returns the entry for a day, which it adds if need be.
func (rec *Record) day(number int64) *Day {
	at, found := slices.BinarySearchFunc(rec.Days, number, func(d Day, n int64) int { return cmp.Compare(d.Number, n) })
	if !found {
		rec.Days = slices.Insert(rec.Days, at, Day{Number: number})
	}
	return &rec.Days[at]
}

// noteInRecord needs mu.
func (r *Register) noteInRecord(name string, report Report, now time.Time) {
	rec, known := r.records[name]
	if !known {
		rec = Record{FirstSeen: now.UTC(), LastSeen: now}
	}
	gap := max(now.Sub(rec.LastSeen), 0)
	// While the origin had no leader, or since this one's copy was saved, only the server knows whether it was up.
	unwatched := rec.LastSeen.Before(r.started) && now.Sub(r.started) <= longestGap
	switch {
	case report.Running > 0 && (gap <= longestGap || unwatched):
		rec.addUptime(now.Add(-min(gap, report.Running, RecordDays*day)), now)
	case gap <= longestGap: // release 0.7 doesn't say how long it has run
		rec.addUptime(now.Add(-gap), now)
	}
	sent := report.Sent
	if restarted := report.Running < gap || sent < rec.Sent; !restarted {
		sent -= rec.Sent
	}
	today := rec.day(dayOf(now))
	today.Sent = min(today.Sent+sent, maxLeft)
	rec.Days = slices.DeleteFunc(rec.Days, func(d Day) bool { return d.Number <= dayOf(now)-RecordDays })
	rec.Days = rec.Days[:min(len(rec.Days), 2*RecordDays)] // more would be from a clock that ran ahead
	rec.Profile, rec.Release, rec.URL = report.Profile, report.Release, report.URL
	rec.LastSeen, rec.Sent = now.UTC(), report.Sent
	r.records[name] = rec
}

func (rec *Record) addUptime(from, to time.Time) {
	for from.Before(to) {
		until := startOf(dayOf(from) + 1)
		if to.Before(until) {
			until = to
		}
		rec.day(dayOf(from)).Up += until.UnixMilli() - from.UnixMilli()
		from = until
	}
}

// totals returns the share of the last [RecordDays] for which it was up, or of the time since its first check-in, and what it sent in them.
func (rec Record) totals(now time.Time, alive bool) (uptime float64, sent uint64) {
	first := dayOf(now) - RecordDays + 1
	var up time.Duration
	for _, d := range rec.Days {
		if d.Number >= first {
			up += time.Duration(d.Up) * time.Millisecond
			sent += d.Sent
		}
	}
	if alive {
		up += now.Sub(rec.LastSeen)
	}
	span := min(now.Sub(startOf(first)), now.Sub(rec.FirstSeen))
	return min(math.Round(1e4*float64(up+time.Millisecond)/float64(max(span, time.Millisecond)))/1e4, 1), sent
}

// Records are by name. Unlike the rest of the register, check-ins can't rebuild them.
type Records map[string]Record

// Merge adds what another copy knows. The order in which copies are merged makes no difference.
func (all Records) Merge(other Records) {
	for name, theirs := range other {
		ours, known := all[name]
		if !known {
			ours = theirs
		}
		merged := ours
		if theirs.LastSeen.After(ours.LastSeen) {
			merged = theirs
		}
		merged.FirstSeen = slices.MinFunc([]time.Time{ours.FirstSeen, theirs.FirstSeen}, time.Time.Compare)
		merged.Days = nil
		for _, d := range slices.Concat(ours.Days, theirs.Days) {
			if d.Number > dayOf(merged.LastSeen)-RecordDays {
				kept := merged.day(d.Number)
				kept.Up, kept.Sent = max(kept.Up, d.Up), max(kept.Sent, d.Sent)
			}
		}
		all[name] = merged
	}
}

// DropContacts makes the records fit for someone who may not see those.
func (all Records) DropContacts() {
	for name, rec := range all {
		rec.Contact = ""
		all[name] = rec
	}
}

// Records returns a copy of the register's.
func (r *Register) Records() Records {
	r.mu.Lock()
	defer r.mu.Unlock()
	records := maps.Clone(r.records)
	for name, rec := range records {
		rec.Days = slices.Clone(rec.Days)
		records[name] = rec
	}
	return records
}

// Inherit merges in a copy of an earlier leader's records.
func (r *Register) Inherit(records Records) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.records.Merge(records)
}

// RecordsSum changes when the records are worth saving again: at once when a server comes, goes or says something new, and otherwise every few minutes.
func (r *Register) RecordsSum(now time.Time) (sum uint64) {
	const countsEvery = 5 * time.Minute
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, rec := range r.records {
		m := r.find(name)
		sum += hashOf(fmt.Sprint(name, rec.Profile, rec.Release, rec.URL, rec.FirstSeen.Unix(), m != nil && m.alive(now)))
	}
	return sum + uint64(now.Truncate(countsEvery).Unix())
}
