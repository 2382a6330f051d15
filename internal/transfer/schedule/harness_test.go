package schedule

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	near = 10 * ms
	far  = 150 * ms
	// The rates of links, in bytes a second.
	gigabit = 125e6
	megabit = 125e3
)

// bench is a scheduler whose sources a test plays by hand. Each test shows one
// rule; journal/scheduler-rules.md says which.
type bench struct {
	*testing.T
	*Scheduler
	now   time.Time
	specs []Spec
	ids   *rand.Rand
}

func newBench(t *testing.T, options ...func(*Options)) *bench {
	o := Options{IdleTimeout: 20 * time.Second, Random: rand.New(rand.NewPCG(1, 1))}
	for _, set := range options {
		set(&o)
	}
	return &bench{T: t, Scheduler: New(o), now: time.Unix(1e9, 0), ids: rand.New(rand.NewPCG(2, 2))}
}

// onLink is a bench that has measured its link.
func onLink(t *testing.T, rate float64, options ...func(*Options)) *bench {
	b := newBench(t, options...)
	b.window.rates = []float64{rate}
	return b
}

func (b *bench) source(name string, role Role, roundTrip time.Duration) *Source {
	b.specs = append(b.specs, Spec{Name: name, Role: role})
	b.SetSources(b.specs, b.now)
	s := b.Source(name)
	s.SawRoundTrip(roundTrip, b.now)
	return s
}

func (b *bench) peer(name string, roundTrip time.Duration) *Source {
	return b.source(name, Peer, roundTrip)
}

func (b *bench) origin(roundTrip time.Duration) *Source {
	return b.source("origin", LastResort, roundTrip)
}

func (b *bench) items(count, size int) []Item {
	items := make([]Item, count)
	for i := range items {
		items[i].Size = size
		binary.BigEndian.PutUint64(items[i].ID[:], b.ids.Uint64())
	}
	return items
}

// want adds objects that every source should hold.
func (b *bench) want(count, size int) *Job { return b.Add(Batch{Items: b.items(count, size)}, b.now) }

// await adds objects of version 1, which is spreading.
func (b *bench) await(count, size int) *Job {
	return b.Add(Batch{Items: b.items(count, size), Version: 1}, b.now)
}

func candidates(n int) (names []string) {
	for i := range n {
		names = append(names, strconv.Itoa(i))
	}
	return names
}

func (b *bench) next() []*Request { return b.Next(b.now).Start }

// one returns the only request that starts now.
func (b *bench) one() *Request {
	b.Helper()
	started := b.next()
	if len(started) != 1 {
		b.Fatalf("%d requests started", len(started))
	}
	return started[0]
}

// pass lets time pass, and returns all that was decided meanwhile. Before each
// decision it calls each.
func (b *bench) pass(d time.Duration, each ...func()) (all Plan) {
	for end := b.now.Add(d); b.now.Before(end); {
		b.now = b.now.Add(5 * ms)
		for _, do := range each {
			do()
		}
		plan := b.Next(b.now)
		all.Start = append(all.Start, plan.Start...)
		all.Cancel = append(all.Cancel, plan.Cancel...)
		all.Failed = append(all.Failed, plan.Failed...)
	}
	return all
}

// untilAsked returns how long it takes for another request to start, or a minute.
func (b *bench) untilAsked() time.Duration {
	start := b.now
	for b.now.Sub(start) < time.Minute {
		if len(b.pass(5*ms).Start) > 0 {
			break
		}
	}
	return b.now.Sub(start)
}

// bring has a request receive so many more bytes.
func (b *bench) bring(r *Request, bytes int) {
	b.Progress(r, Progress{Bytes: r.received + bytes, LastByte: b.now}, b.now)
}

// answer has requests bring all that they asked for, and end.
func (b *bench) answer(requests ...*Request) {
	for _, r := range requests {
		b.bring(r, r.owed())
		for i := r.From; i < r.To; i++ {
			if _, complete := b.GotPart(r, i); complete {
				b.Got(r, r.Wants[0])
			}
		}
		for _, w := range r.Wants {
			if r.To == 0 {
				b.Got(r, w)
			}
		}
		b.End(r, Answered, b.now)
	}
}

// lack has requests say that the source lacks everything, and end.
func (b *bench) lack(requests ...*Request) {
	for _, r := range requests {
		for _, w := range r.Wants {
			b.Refused(r, w)
		}
		b.End(r, Answered, b.now)
	}
}

func (b *bench) end(outcome Outcome, requests ...*Request) {
	for _, r := range requests {
		b.End(r, outcome, b.now)
	}
}

// rounds answers every request after a round trip, so many times, and returns the last.
func (b *bench) rounds(n int, roundTrip time.Duration) (last []*Request) {
	for range n {
		last = b.next()
		b.now = b.now.Add(roundTrip)
		b.answer(last...)
	}
	return last
}

func to(source *Source, requests []*Request) []*Request {
	return slices.DeleteFunc(slices.Clone(requests), func(r *Request) bool { return r.Source != source })
}

func (b *bench) expect(holds bool, format string, args ...any) {
	b.Helper()
	if !holds {
		b.Errorf(format, args...)
	}
}
