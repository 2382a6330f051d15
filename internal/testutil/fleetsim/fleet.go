// Package fleetsim simulates an origin and its mirrors on a clock of its own. The
// same options give the same result.
//
// Every mirror runs the real [schedule.Scheduler] and [demand.Demand], and the origin the real
// [fleet.Register]. Links, TCP, and the code that joins those two to the network
// are models. Left out are clients, disks, CPU time, manifests and the publish
// itself, so a lag counts from the acknowledgement. See docs/internals/lab.md.
package fleetsim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

const (
	mbit units.Rate = 1e6 / 8
	// Fast is the least link whose lag counts.
	Fast = 100 * mbit

	originNodes = 3
	originRate  = 1000 * mbit // for all of its nodes
)

// Spec describes one mirror. Its uplink is half its downlink.
type Spec struct {
	Region  Region
	Link    units.Rate
	Further time.Duration // than the rest of its region
	Relay   bool
	Keyless bool          // it never checks in, and knows only the origin
	Start   time.Duration // when it is switched on
}

// Internet returns n mirrors in the mix of the Internet fleet (docs/internals/lab.md).
func Internet(n int) []Spec {
	specs := make([]Spec, n)
	for i := range specs {
		// Strides that share no factor with 20 spread each property over the others.
		class := i * 7 % 20
		region := (i*3 + i/20) % 20
		s := &specs[i]
		switch {
		case class < 5:
			s.Link = 1000 * mbit
		case class < 14:
			s.Link = 100 * mbit
		case class < 19:
			*s = Spec{Link: 10 * mbit, Further: 50 * ms}
		default:
			*s = Spec{Link: mbit, Further: 100 * ms}
		}
		switch {
		case region >= 16:
			s.Region = Asia
		case region >= 9:
			s.Region = US
		}
		s.Relay = s.Link >= Fast && (i+i/20)%5 != 4
	}
	return specs
}

// Options describes a fleet.
type Options struct {
	Mirrors []Spec
	// NoShreds has every mirror ask for objects, as when the mirrors or the origin run 0.7.0.
	NoShreds bool
	// Loss multiplies the paths' random loss. The Internet fleet has 1.
	Loss float64
	// Stalls is the share of all bursts that are held up for 0.2 to 1.6 s, as by repeated timeouts on a real host.
	Stalls float64
	// Large is the size of the change in the scenarios "large" and "cold".
	Large units.Bytes
	// Objects are between half and one and a half times ObjectSize; by default 256 KiB.
	ObjectSize int
	// Trickle is what a Trickling relay sends to all its followers; by default 600 kB/s.
	Trickle units.Rate
	Seed    uint64
}

// Fault is how a host misbehaves.
type Fault int

const (
	// Sound hosts behave.
	Sound Fault = iota
	// Dead hosts refuse connections.
	Dead
	// Frozen hosts say nothing more.
	Frozen
	// Busy hosts have a tenth of their uplink.
	Busy
	// Trickling relays claim the best of links and every version, and send slowly.
	Trickling
	// Withholding relays claim the same, and then say that they lack each object.
	Withholding
)

// host is a mirror or an origin node, as others see it.
type host struct {
	Spec
	url      string
	up, down *link
	fault    Fault
	place    fleet.Place
	frozenAt time.Duration // of an origin node

	newest, whole  uint64
	held           []bool // by index in Fleet.objects
	followers      []*mirror
	parked         []*request
	sent, received int
	sending        peakMeter
	ration         fleet.Ration // of an origin node
}

// Fleet is a running simulation.
type Fleet struct {
	clock
	options  Options
	random   *rand.Rand
	register *fleet.Register
	origins  []*host
	mirrors  []*mirror
	byURL    map[string]*host

	objects  []schedule.Item
	versions []version // from 0, which is empty
	stage    stage

	connections  int // ever opened
	requests     int
	registerTime time.Duration // real, not simulated
}

type version struct {
	objects   int // it holds so many of Fleet.objects
	published time.Duration
}

// New starts a fleet whose mirrors hold nothing, and are unknown to the origin.
func New(o Options) *Fleet {
	f := &Fleet{options: o, random: rand.New(rand.NewPCG(o.Seed, 0)), byURL: map[string]*host{}, versions: []version{{}}}
	up := &link{rate: float64(originRate)}
	var urls []string
	for i := range originNodes {
		node := &host{Spec: Spec{Region: atOrigin}, url: fmt.Sprint("http://origin-", i), up: up, down: &link{rate: up.rate}}
		f.origins = append(f.origins, node)
		f.byURL[node.url] = node
		urls = append(urls, node.url)
	}
	f.register = fleet.NewRegister(urls, trust.Root{}, nil, nil, f.now())
	for i, spec := range o.Mirrors {
		m := f.newMirror(fmt.Sprint("mirror-", i), spec)
		f.mirrors = append(f.mirrors, m)
		f.byURL[m.url] = &m.host
		start := m.checkIn
		if spec.Keyless {
			start = m.followOrigin
		}
		f.after(spec.Start+f.upTo(time.Second), start)
	}
	f.every(100*ms, f.checkMirrors)
	var list []trust.Mirror
	f.every(time.Second, func() {
		f.inRegister(func() { list = f.register.Mirrors(list, f.now()) })
	})
	return f
}

func (f *Fleet) upTo(d time.Duration) time.Duration { return time.Duration(f.random.Int64N(int64(d))) }

// inRegister counts the real time that the register takes.
func (f *Fleet) inRegister(call func()) {
	start := time.Now()
	call()
	f.registerTime += time.Since(start)
}

// checkMirrors makes the origin's checks from outside.
func (f *Fleet) checkMirrors() {
	f.inRegister(func() {
		for _, check := range f.register.DueChecks(len(f.mirrors), f.now()) {
			h := f.byURL[check.URL]
			outcome := fleet.Outcome{Offered: h.whole, Compared: h.whole > 0}
			if h.gone() {
				outcome = fleet.Outcome{Failure: "no answer"}
			}
			f.register.Checked(check, outcome, f.now())
		}
	})
}

func (h *host) gone() bool { return h.fault == Dead || h.fault == Frozen }

func (h *host) boasts() bool { return h.fault == Trickling || h.fault == Withholding }

// Run lets that much time pass.
func (f *Fleet) Run(d time.Duration) { f.run(d) }

// After has do called once that much time has passed.
func (f *Fleet) After(d time.Duration, do func()) { f.after(d, do) }

// SetFault changes how mirror i behaves. One that is Dead or Frozen can't be brought back.
func (f *Fleet) SetFault(i int, fault Fault) {
	m := f.mirrors[i]
	m.fault = fault
	switch fault {
	case Busy:
		m.up.rate = float64(m.Link) / 2 / 10
	case Trickling:
		m.up.rate = float64(cmp.Or(f.options.Trickle, 600e3))
	default:
		m.up.rate = float64(m.Link) / 2
	}
}

// SlowDown cuts the link to mirror i to a rate.
func (f *Fleet) SlowDown(i int, rate units.Rate) { f.mirrors[i].down.rate = float64(rate) }

// PauseOrigin stops the origin's link for a while.
func (f *Fleet) PauseOrigin(d time.Duration) { f.origins[0].up.free = f.elapsed + d }

// FreezeOriginNode has one of the origin's nodes say nothing more. The register carries on.
func (f *Fleet) FreezeOriginNode() { f.origins[1].fault, f.origins[1].frozenAt = Frozen, f.elapsed }

// answeringNodes returns the origin's nodes, less one that the holders' pings have found to be frozen.
func (f *Fleet) answeringNodes() []*host {
	return slices.DeleteFunc(slices.Clone(f.origins), func(node *host) bool { return node.gone() && f.elapsed > node.frozenAt+silenceFound })
}

// PauseMirror stops the link to mirror i for a while.
func (f *Fleet) PauseMirror(i int, d time.Duration) { f.mirrors[i].down.free = f.elapsed + d }

// Seeds returns the mirrors that have a share to fetch from the origin.
func (f *Fleet) Seeds() (seeds []int) {
	for i, m := range f.mirrors {
		if m.plan.Share() > 0 && !m.gone() {
			seeds = append(seeds, i)
		}
	}
	return seeds
}

// Publish adds a version with about that many new bytes, and returns how many.
func (f *Fleet) Publish(bytes int) (added int) {
	first := len(f.objects)
	added = f.upload(bytes)
	number := uint64(len(f.versions))
	f.versions = append(f.versions, version{objects: len(f.objects), published: f.elapsed})
	f.inRegister(func() { f.register.Published(number, f.now()) })
	for _, node := range f.origins {
		node.newest = number
		node.whole = number
		f.announce(node)
	}
	if !f.options.NoShreds {
		f.pushShreds(first)
	}
	return added
}

// upload gives the origin new objects of about that many bytes, and returns how many.
func (f *Fleet) upload(bytes int) (added int) {
	objectSize := cmp.Or(f.options.ObjectSize, 256<<10)
	for added < bytes {
		item := schedule.Item{Size: min(objectSize/2+f.random.IntN(objectSize), bytes-added)}
		for i := 0; i < len(item.ID); i += 8 {
			binary.BigEndian.PutUint64(item.ID[i:], f.random.Uint64())
		}
		// The last bytes of an ID say which object it is.
		binary.BigEndian.PutUint32(item.ID[len(item.ID)-4:], uint32(len(f.objects)))
		f.objects = append(f.objects, item)
		added += item.Size
	}
	for _, m := range f.mirrors {
		m.held = append(m.held, make([]bool, len(f.objects)-len(m.held))...)
	}
	for _, node := range f.origins {
		node.held = slices.Repeat([]bool{true}, len(f.objects))
	}
	return added
}

func indexOf(id object.ID) int { return int(binary.BigEndian.Uint32(id[len(id)-4:])) }
