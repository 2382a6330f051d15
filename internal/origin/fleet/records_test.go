package fleet

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

func viewed(t *testing.T, r *Register, name string, now time.Time) MirrorView {
	t.Helper()
	for _, m := range r.WithAbsent(r.View(now), map[string]bool{"m": false, "never": false}, now).Everyone() {
		if m.Name == name {
			return m
		}
	}
	t.Fatalf("%s is not in the view", name)
	return MirrorView{}
}

func TestRecordsCountThirtyDaysThroughRestartsAndOldCopies(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	r := NewRegister(nil, trust.Root{}, nil, nil, now)
	report := Report{Release: "0.8.0", Profile: Profile{Sponsor: "Uni\x1b[2J", Country: "NO", Contact: "ops@example.org"}}
	run := func(d time.Duration) {
		const every = 10 * time.Second
		for end := now.Add(d); now.Before(end); {
			now = now.Add(every)
			report.Running, report.Sent = report.Running+every, report.Sent+10
			_, _ = r.CheckIn("m", report, now)
		}
	}
	run(20 * day)
	now = now.Add(3 * day)
	report.Running, report.Sent = 0, 0
	run(day)
	old := r.Records()
	run(day)
	r = NewRegister(nil, trust.Root{}, nil, nil, now) // a leader whose copy is a day old
	r.Inherit(old)
	run(10*day - time.Minute)

	m := viewed(t, r, "m", now)
	if math.Abs(m.Uptime-0.9) > 0.001 || math.Abs(float64(m.Sent)-27*86400) > 100 || m.Sponsor != "Uni?[2J" || m.Country != "NO" {
		t.Errorf("after 3 days down in 30: %+v", m)
	}
	if days := len(r.Records()["m"].Days); days > RecordDays {
		t.Errorf("%d days are kept", days)
	}

	now = now.Add(15 * day)
	r.Mirrors(nil, now)
	if m := viewed(t, r, "m", now); len(r.View(now).Mirrors) > 0 || m.State != Silent || m.Seen != 15*day || m.Release != "0.8.0" || math.Abs(m.Uptime-0.4) > 0.001 {
		t.Errorf("long silent: %+v", m)
	}
	if m := viewed(t, r, "never", now); m.State != Never {
		t.Errorf("a key that was never used: %+v", m)
	}
	if r.Forget("m"); len(r.Records()) > 0 {
		t.Error("a record outlasted its grant")
	}
}

func TestCopiesOfRecordsMergeInEitherOrder(t *testing.T) {
	at := func(number int64) time.Time { return startOf(number).UTC() }
	a := Records{"m": {Release: "old", FirstSeen: at(1), LastSeen: at(2), Days: []Day{{1, 5, 5}, {2, 1, 1}}}}
	b := Records{"m": {Release: "new", FirstSeen: at(2), LastSeen: at(3), Days: []Day{{2, 3, 3}, {3, 4, 4}}}}
	want := Records{"m": {Release: "new", FirstSeen: at(1), LastSeen: at(3), Days: []Day{{1, 5, 5}, {2, 3, 3}, {3, 4, 4}}}}
	for _, order := range [][]Records{{a, b}, {b, a, a}} {
		got := Records{}
		for _, records := range order {
			got.Merge(records)
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got %v", got)
		}
	}
}

func TestAnUnlistedMirrorLosesItsReadersAndFollowers(t *testing.T) {
	w := settledWorld(t, 40)
	followers := func(url string) (n int) {
		for _, m := range w.mirrors {
			if slices.Contains(m.follows(), url) {
				n++
			}
		}
		return n
	}
	busiest := slices.MaxFunc(w.mirrors, func(a, b *simulated) int { return followers(a.URL) - followers(b.URL) })
	listed := func() bool {
		return slices.ContainsFunc(w.list, func(m trust.Mirror) bool { return m.Name == busiest.name })
	}
	w.register.SetUnlisted(map[string]bool{busiest.name: true})
	w.run(40 * time.Second)
	if listed() || followers(busiest.URL) > 0 || busiest.advice.Unlisted == "" {
		t.Errorf("listed %v, with %d followers, and told %q", listed(), followers(busiest.URL), busiest.advice.Unlisted)
	}
	w.register.SetUnlisted(nil)
	w.run(2 * time.Second)
	if !listed() {
		t.Error("it wasn't relisted")
	}
}

func TestAQuotaLowersAWeightAndThenUnlistsEvenTheLastMirror(t *testing.T) {
	w := settledWorld(t, 1)
	full := w.list[0].Uplink
	w.mirrors[0].Throttle, w.mirrors[0].claim = 3, w.mirrors[0].Link.Down
	w.run(20 * time.Second)
	if got := w.list[0].Uplink; got != full/8 {
		t.Errorf("the weight went from %v to %v", full, got)
	}
	w.mirrors[0].Spent = true
	w.run(20 * time.Second)
	if len(w.list) > 0 {
		t.Errorf("still listed: %v", w.list)
	}
}

func TestACacheThatStartsWithNoVersionIsListedOnceItHasOne(t *testing.T) {
	now := time.Unix(1e9, 0)
	r := NewRegister(nil, trust.Root{Version: 1}, nil, nil, now)
	for version := range uint64(2) {
		now = now.Add(time.Second)
		_, _ = r.CheckInCache("small", Report{URL: "http://small", Version: version, Withheld: version == 0, Relay: true}, now)
		for _, check := range r.DueChecks(1, now) {
			r.Checked(check, Outcome{Offered: version, Compared: version > 0}, now)
		}
		if caches := r.Caches(now); len(caches) != int(version) || len(r.Mirrors(nil, now))+len(r.Told())+len(r.Memory()) > 0 {
			t.Errorf("at version %d the caches are %v, and the mirrors %v", version, caches, r.Told())
		}
	}
}
