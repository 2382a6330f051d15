package fleetsim

import (
	"slices"
	"time"
)

// The sizes of the changes, in bytes.
const (
	Routine = 10e6
	small   = 1e6
)

// Scenario is something that happens to a new fleet.
type Scenario struct {
	Name, Shows string
	// Run returns the results of the changes that it measures, added together.
	Run func(f *Fleet, publishes int) Result
}

// Scenarios are those of slipway-lab simulate.
var Scenarios = []Scenario{
	{"routine", "changes of 10 MB", func(f *Fleet, publishes int) Result {
		f.Settle()
		return f.repeat(publishes, Routine)
	}},
	{"small", "changes of 1 MB", func(f *Fleet, publishes int) Result {
		f.Settle()
		return f.repeat(publishes, small)
	}},
	{"first", "the first routine change, before any link has been measured", func(f *Fleet, _ int) Result {
		f.Run(20 * time.Second)
		return f.repeat(1, Routine)
	}},
	{"large", "a large change", func(f *Fleet, _ int) Result {
		f.Settle()
		return f.Spread(int(f.options.Large), 10*time.Minute, 0)
	}},
	{"stage", "a stage as large, with a small or a routine change every 10 s", func(f *Fleet, _ int) Result {
		f.Settle()
		f.every(10*time.Second, func() { f.Publish([]int{small, Routine}[len(f.versions)%2]) })
		return f.SpreadStage(int(f.options.Large), 10*time.Minute)
	}},
	{"cold", "every mirror starts at once, and copies as much", func(f *Fleet, _ int) Result {
		return f.Spread(int(f.options.Large), 10*time.Minute, 0)
	}},
	{"frozen", "a tenth of the fast mirrors freeze as a routine change is published", func(f *Fleet, _ int) Result {
		f.Settle()
		f.strike(Frozen)
		return f.repeat(1, Routine)
	}},
	{"leader", "the same, and so does an origin node; the next two changes count too", func(f *Fleet, _ int) Result {
		f.Settle()
		f.strike(Frozen)
		f.FreezeOriginNode()
		return f.repeat(3, Routine)
	}},
	{"busy", "each uplink drops to a tenth in one 10 s spell out of ten", func(f *Fleet, publishes int) Result {
		f.Settle()
		f.every(10*time.Second, func() {
			for i := range f.mirrors {
				f.SetFault(i, Sound)
			}
			f.strike(Busy)
		})
		return f.repeat(publishes, Routine)
	}},
	{"trickling", "a tenth of the fast mirrors claim the best links and every version, and trickle", boasting(Trickling)},
	{"withholding", "they claim the same, and send nothing", boasting(Withholding)},
}

func boasting(fault Fault) func(*Fleet, int) Result {
	return func(f *Fleet, publishes int) Result {
		f.Settle()
		f.strike(fault)
		f.Run(20 * time.Second) // for their claims to be believed
		return f.repeat(publishes, Routine)
	}
}

// Settle runs a new fleet until its relays are rated.
func (f *Fleet) Settle() {
	f.Run(20 * time.Second)
	f.repeat(2, Routine)
}

// strike gives a fault to a random tenth of the fast mirrors.
func (f *Fleet) strike(fault Fault) {
	fast := slices.DeleteFunc(f.random.Perm(len(f.mirrors)), func(i int) bool { return f.mirrors[i].Link < Fast })
	for _, i := range fast[:len(fast)/10] {
		f.SetFault(i, fault)
	}
}

// repeat spreads that many changes, far enough apart for the slowest link.
func (f *Fleet) repeat(publishes, bytes int) (sum Result) {
	n := float64(publishes)
	for range publishes {
		r := f.Spread(bytes, time.Minute, 100*time.Second)
		sum.Lags = append(sum.Lags, r.Lags...)
		sum.Copies += r.Copies / n
		sum.Received += r.Received / n
		sum.Requests += r.Requests / n
		sum.Opened += r.Opened / n
	}
	slices.Sort(sum.Lags)
	return sum
}
