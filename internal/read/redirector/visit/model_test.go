package visit

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/filename"
)

// A tool is a package manager, with the commands that journal/experiments/visit-recordings/record.py has recorded of it.
type tool struct {
	name, agent string
	commands    [][]step
	// width is how many entry points it asks for at once.
	width int
}

// A step is a recorded request. It was made once every step that had ended by then had.
type step struct {
	began, ended time.Duration
	connection   int
	method, path string
	status       string // or "cut"
	kind         filename.Kind
}

// repository returns the folder whose indexes change together.
func (s step) repository() string {
	parts := strings.Split(s.path, "/")
	if parts[0] == "dists" || parts[1] == "linux-64" || parts[1] == "noarch" {
		return parts[0] + "/" + parts[1]
	}
	return parts[0]
}

// isBeside reports whether two steps are the same request for different repositories.
func (s step) isBeside(other step) bool {
	return s.kind == filename.EntryPoint && other.kind == s.kind && s.method == other.method && s.path != other.path && path.Ext(s.path) == path.Ext(other.path) &&
		strings.Contains(s.path, "shards") == strings.Contains(other.path, "shards")
}

func (s step) failed() bool { return s.status == "503" || s.status == "cut" }

func loadTools(t *testing.T) (tools []tool) {
	files, _ := filepath.Glob("testdata/*.txt")
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		sections := strings.Split(strings.TrimSpace(string(text)), "\n\n")
		loaded := tool{name: strings.TrimSuffix(path.Base(file), ".txt"), agent: sections[0]}
		for _, section := range sections[1:] {
			var steps []step
			for _, line := range strings.Split(section, "\n")[1:] {
				var s step
				if _, err := fmt.Sscan(line, &s.began, &s.ended, &s.connection, &s.method, &s.path, &s.status); err != nil {
					t.Fatalf("%s: %q: %v", file, line, err)
				}
				s.began, s.ended, s.kind = s.began*time.Millisecond, s.ended*time.Millisecond, filename.KindOf(s.path)
				beside := slices.DeleteFunc(slices.Clone(steps), func(earlier step) bool { return !earlier.isBeside(s) || earlier.ended <= s.began })
				loaded.width = max(loaded.width, len(beside)+1)
				steps = append(steps, s)
			}
			loaded.commands = append(loaded.commands, steps)
		}
		tools = append(tools, loaded)
	}
	if len(tools) != 8 {
		t.Fatalf("there are %d recordings", len(tools))
	}
	return tools
}

// A life says how the machines at one address behave.
type life struct {
	name string
	// A lone machine rests for a time between these, drawn on a logarithmic scale. With arrivals, commands begin that often instead, on any machine.
	leastRest, mostRest, arrivals time.Duration
	// publishes is the mean time between versions. Each changes a random choice of the repositories, or with whole all.
	publishes time.Duration
	whole     bool
	// plain leaves out the commands with errors and prompts, and proxied makes connections show nothing.
	plain, proxied bool
	// These are the shares of the commands that leave out a repository, stall once for up to 100 s, and have slow answers and lists that take time to read.
	others, stalls, slow float64
}

// rules are those of a redirector, for one address.
type rules interface {
	ask(r Request, s step, offer Offer, now time.Time) (version uint64, held bool)
	take(r Request, now time.Time) (version uint64)
	sending(path string, now time.Time)
	sent(path string, whole bool, now time.Time)
}

type current struct{ Visit }

func (c *current) ask(r Request, s step, offer Offer, now time.Time) (uint64, bool) {
	if s.kind == filename.HashedIndex {
		c.sent(r.Path, true, now)
		return c.Version, false
	}
	c.Visit = c.Ask(r, offer, now)
	return c.Version, c.Holds(r)
}

func (c *current) take(r Request, now time.Time) uint64 {
	c.Visit = c.Take(r, now)
	return c.Version
}

func (c *current) sending(path string, now time.Time) { c.Visit = c.Sending(path, now) }

func (c *current) sent(path string, whole bool, now time.Time) { c.Visit = c.Sent(path, whole, now) }

// An outcome counts commands. A stale one got a repository that had been replaced before it began. A renamed one's answers named several versions.
type outcome struct {
	commands, mixed, stale, renamed int
	stalest                         time.Duration
}

// A model runs one address's commands against some rules, on a simulated clock.
type model struct {
	tool
	life
	rules
	outcome
	random *rand.Rand
	now    time.Time
	events events
	// published has each version's time, and changes the versions in which each repository changed.
	published []time.Time
	changes   map[string][]uint64
	repoOf    map[string]string // of each path that exists
}

type event struct {
	at    time.Time
	order int
	do    func()
}

type events struct {
	list  []event
	count int
}

func (e *events) Len() int      { return len(e.list) }
func (e *events) Swap(i, j int) { e.list[i], e.list[j] = e.list[j], e.list[i] }
func (e *events) Push(x any)    { e.list = append(e.list, x.(event)) }
func (e *events) Less(i, j int) bool {
	return cmp.Or(e.list[i].at.Compare(e.list[j].at), e.list[i].order-e.list[j].order) < 0
}

func (e *events) Pop() (last any) {
	last, e.list = e.list[len(e.list)-1], e.list[:len(e.list)-1]
	return last
}

func (m *model) after(wait time.Duration, do func()) {
	m.events.count++
	heap.Push(&m.events, event{m.now.Add(wait), m.events.count, do})
}

func (m *model) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), m.random.Float64()))
}

func (m *model) about(mean time.Duration) time.Duration {
	return time.Duration(m.random.ExpFloat64() * float64(mean))
}

func run(t tool, l life, r rules, commands int) outcome {
	m := &model{tool: t, life: l, rules: r, random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1e9, 0), changes: map[string][]uint64{}, repoOf: map[string]string{}}
	var repositories []string
	for _, s := range slices.Concat(t.commands...) {
		if s.status != "404" {
			m.repoOf[s.path] = s.repository()
			if !slices.Contains(repositories, s.repository()) {
				repositories = append(repositories, s.repository())
			}
		}
	}
	if l.plain {
		m.tool.commands = t.commands[:4]
	}
	var publish, begin func()
	publish = func() {
		m.published = append(m.published, m.now)
		certain := m.random.IntN(len(repositories))
		for i, name := range repositories {
			if len(m.published) == 1 || l.whole || i == certain || m.random.IntN(3) == 0 {
				m.changes[name] = append(m.changes[name], uint64(len(m.published)))
			}
		}
		m.after(m.about(l.publishes), publish)
	}
	begin = func() {
		if l.arrivals > 0 {
			m.after(m.about(l.arrivals), begin)
			m.command(func() {})
		} else {
			m.command(func() { m.after(m.between(l.leastRest, l.mostRest), begin) })
		}
	}
	publish()
	for begin(); m.outcome.commands < commands; {
		e := heap.Pop(&m.events).(event)
		m.now = e.at
		e.do()
	}
	return m.outcome
}

// lifespan returns the versions that have a repository as one does: from the first, and before the second.
func (m *model) lifespan(repository string, version uint64) (from, until uint64) {
	changes := m.changes[repository]
	next, _ := slices.BinarySearch(changes, version+1)
	if next == len(changes) {
		return changes[next-1], math.MaxUint64
	}
	return changes[next-1], changes[next]
}

func (m *model) offer(version uint64) Offer {
	return Offer{Version: version, Differs: func(path string, older, newer uint64) bool {
		if m.repoOf[path] == "" {
			return false
		}
		_, until := m.lifespan(m.repoOf[path], older)
		return until <= newer
	}}
}

// A command is one under way.
type command struct {
	*model
	steps          []step
	started, ended []bool
	began          time.Time
	roundTrip      time.Duration
	isSlow         bool
	stallsAt       int
	connections    map[int]*Connection
	got            map[string]uint64 // the version from which each path was last read
	named          map[uint64]bool
	done           func()
}

func (m *model) command(done func()) {
	steps := slices.Clone(m.tool.commands[m.random.IntN(len(m.tool.commands))])
	if m.random.Float64() < m.others {
		without := string("abc"[m.random.IntN(3)]) + "/"
		steps = slices.DeleteFunc(steps, func(s step) bool { return strings.HasPrefix(strings.TrimPrefix(s.path, "dists/"), without) })
	}
	c := &command{
		model: m, steps: steps, started: make([]bool, len(steps)), ended: make([]bool, len(steps)), began: m.now, done: done, stallsAt: -1,
		roundTrip: m.between(time.Millisecond, 200*time.Millisecond), isSlow: m.random.Float64() < m.slow,
		connections: map[int]*Connection{}, got: map[string]uint64{}, named: map[uint64]bool{},
	}
	if m.random.Float64() < m.stalls {
		c.stallsAt = m.random.IntN(len(steps))
	}
	c.proceed()
}

// proceed makes every request that waits for no other.
func (c *command) proceed() {
	if !slices.Contains(c.ended, false) {
		c.judge()
		c.done()
		return
	}
	for i, s := range c.steps {
		ready, since, afterList := !c.started[i], s.began, false
		ahead := 0 // in the tool's queue
		for j := 0; ready && j < i; j++ {
			switch earlier := c.steps[j]; {
			case earlier.ended > s.began:
			case earlier.isBeside(s):
				if since = min(since, s.began-earlier.ended); !c.ended[j] {
					ahead++
				}
			default:
				ready, since, afterList = c.ended[j], min(since, s.began-earlier.ended), earlier.kind == filename.HashedIndex
			}
		}
		if !ready || ahead >= c.width {
			continue
		}
		c.started[i] = true
		wait := since + c.roundTrip + time.Duration(c.random.Int64N(int64(c.roundTrip/4+4*time.Millisecond)))
		if i == c.stallsAt {
			wait += c.between(3*time.Second, 100*time.Second)
		} else if c.isSlow && afterList && s.kind == filename.EntryPoint {
			wait += c.between(time.Second/10, 15*time.Second)
		}
		c.after(wait, func() { c.request(i) })
	}
}

func (c *command) request(i int) {
	s := c.steps[i]
	if s.failed() && c.random.IntN(2) == 0 { // at a redirector that is cut off or dead, so the others never hear of it
		c.end(i, 0)
		return
	}
	r := c.connectionOf(s).Place(Request{Path: s.path}.From(s.method, c.agent, s.kind, false))
	version, held := c.ask(r, s, c.offer(uint64(len(c.published))), c.now)
	if !held {
		c.answer(i, r, version)
		return
	}
	var look func(left time.Duration)
	look = func(left time.Duration) {
		if left > 0 && c.rules.(interface{ Glance() Glance }).Glance().Version == version {
			c.after(Moment/20, func() { look(left - Moment/20) })
		} else {
			c.answer(i, r, c.take(r, c.now))
		}
	}
	look(Moment)
}

func (c *command) connectionOf(s step) *Connection {
	connection := new(Connection)
	if !c.proxied && (c.tool.name == "apt" || strings.HasPrefix(c.tool.name, "pacman")) {
		connection = cmp.Or(c.connections[s.connection], connection)
		c.connections[s.connection] = connection
	}
	return connection
}

func (c *command) answer(i int, r Request, version uint64) {
	s := c.steps[i]
	connection := c.connectionOf(s)
	version = connection.Choose(r, c.offer(version))
	if v, ok := c.rules.(*current); ok && v.Version == version && !s.failed() && s.status != "404" && s.kind != filename.HashedIndex {
		version = v.Named(s.path, c.offer(version))
	}
	if !s.failed() && s.status != "404" && s.kind != filename.HashedIndex {
		c.named[version] = true
	}
	if !s.failed() {
		connection.Gave(r)
	}
	if s.method == http.MethodGet && !s.failed() && s.status != "404" && s.kind != filename.HashedIndex {
		c.got[s.path] = version
	}
	isLarge := s.method == http.MethodGet && s.status != "304" && s.status != "404" && s.status != "503" && !strings.Contains(s.path, "repomd")
	if !c.isSlow || !isLarge {
		if s.failed() {
			c.sent(s.path, false, c.now)
		}
		c.end(i, 0)
		return
	}
	takes := c.between(Moment, 5*time.Second)
	if c.random.IntN(50) == 0 {
		takes = c.between(5*time.Second, 5*time.Minute)
	}
	for at := Moment / 2; at < takes; at += Linger / 2 {
		c.after(at, func() { c.sending(s.path, c.now) })
	}
	if s.status == "cut" && c.random.IntN(2) == 0 { // its redirector has frozen, and the client times out
		c.end(i, takes+c.between(10*time.Second, 3*time.Minute))
		return
	}
	c.after(takes, func() { c.sent(s.path, !s.failed(), c.now) })
	c.end(i, takes)
}

func (c *command) end(i int, wait time.Duration) {
	c.after(wait, func() {
		c.ended[i] = true
		c.proceed()
	})
}

func (c *command) judge() {
	first, end := uint64(0), uint64(math.MaxUint64)
	for path, version := range c.got {
		from, until := c.lifespan(c.repoOf[path], version)
		first, end = max(first, from), min(end, until)
	}
	c.outcome.commands++
	if first >= end {
		c.mixed++
	}
	if len(c.named) > 1 {
		c.renamed++
	}
	if end != math.MaxUint64 && c.published[end-1].Before(c.began) {
		c.stale++
		c.stalest = max(c.stalest, c.began.Sub(c.published[end-1]))
	}
}
