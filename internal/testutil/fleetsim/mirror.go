package fleetsim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// These follow packages mirror and transfer.
const (
	promptEvery       = 5 * time.Second
	afterSwitch       = 400 * ms
	reviewPeersEvery  = 2 * time.Second
	headStart         = 100 * ms
	fewRelays         = 8
	stepBytes         = 4 << 20
	aheadSteps        = 8
	aheadWindows      = 64
	mostSteps         = 128
	newsSources       = 3
	firstPlanWait     = 6 * time.Second
	awaitingPlanEvery = 300 * ms
	retryAfter        = 250 * ms
	silenceFound      = 4 * time.Second
	idleTimeout       = 20 * time.Second
)

// mirror does what packages mirror, transfer and fetch do around a scheduler.
type mirror struct {
	*Fleet
	host
	name      string
	number    uint64 // from 1
	scheduler *schedule.Scheduler

	advised    bool
	checkIns   int
	promptAt   time.Duration // the latest check-in that a switch brought forward
	started    bool          // it has had a plan to start on
	passedOver int           // how often it has passed over a relay, as of its last report
	candidates []string
	plan       fleet.Plan
	followed   []*host
	verified   map[string]uint64 // bytes from each source, since the last report

	target   uint64
	walks    [2]walk         // by priority
	switches []time.Duration // when it first held each version, from 1
	staged   int             // how many of the stage's objects it holds
	stagedAt time.Duration   // when the last of them came

	running []*request
	idle    map[*host][]*connection
	wakeAt  time.Time

	lanes    []*connection
	arrivals []*arrival
}

// walk is a mirror's way through the versions' objects, or the stages'.
type walk struct {
	planned int // objects that have been given to a job, or passed by
	jobs    int // under way
	done    int // jobs
}

func (f *Fleet) newScheduler() *schedule.Scheduler {
	return schedule.New(schedule.Options{IdleTimeout: idleTimeout, Random: rand.New(rand.NewPCG(f.random.Uint64(), 0))})
}

func (f *Fleet) newMirror(name string, spec Spec) *mirror {
	return &mirror{
		Fleet:     f,
		host:      host{Spec: spec, url: "http://" + name, up: &link{rate: float64(spec.Link) / 2}, down: &link{rate: float64(spec.Link)}},
		name:      name,
		number:    uint64(len(f.mirrors) + 1),
		scheduler: f.newScheduler(),
		verified:  map[string]uint64{},
		idle:      map[*host][]*connection{},
	}
}

// checkIn reports to the register and follows its advice, again and again.
func (m *mirror) checkIn() {
	if m.gone() {
		return
	}
	report := fleet.Report{
		URL: m.url, Relay: m.Relay, Advised: m.advised, Version: m.whole,
		Link:      fleet.Link{Down: units.Rate(m.scheduler.Rate()), Sent: m.sending.take()},
		OriginRTT: m.pathBetween(&m.host, m.origins[0]).roundTrip,
		SparesSum: fleet.SumOf(m.candidates), Received: m.verified, PlanSum: m.plan.Sum(),
	}
	report.Sources, report.Waited, report.Sending = m.plan.Sources(), map[string]time.Duration{}, map[string]time.Duration{}
	for _, source := range m.scheduler.Ranked(m.now()) {
		if source.Waited > 0 {
			report.Waited[source.Name], report.Sending[source.Name] = source.Waited, source.Sending
		}
		if source.PassedOver > 0 {
			report.PassedOver = append(report.PassedOver, source.Name)
		}
		m.passedOver += source.PassedOver
		source.Waited, source.Sending, source.PassedOver = 0, 0, 0
	}
	report.Overloaded = m.whole > 0 && m.scheduler.Overloaded(m.now())
	if m.boasts() {
		report.Link = fleet.Link{Down: 100_000 * mbit, Sent: 100_000 * mbit}
	}
	var advice fleet.Advice
	var err error
	m.inRegister(func() { advice, err = m.register.CheckIn(m.name, report, m.now()) })
	if err != nil {
		panic(err) // the report is the simulator's own
	}
	m.verified = map[string]uint64{}
	if len(advice.Spares) > 0 {
		m.candidates = advice.Spares
	}
	if advice.Plan != nil {
		m.plan = *advice.Plan
		m.place = m.plan.Self
		m.wakeParked()
	}
	m.scheduler.SetRoutes(m.plan.Routes())
	if m.advised {
		m.arrange()
	} else {
		m.advised = true
		m.every(reviewPeersEvery, m.arrange)
	}
	if !m.started && advice.Forming && m.elapsed < m.Start+firstPlanWait {
		m.checkInAfter(awaitingPlanEvery)
		return
	}
	if !m.started {
		m.started = true
		m.advance()
		m.step()
	}
	// A version that no source has spoken of is asked of the origin.
	newest := m.origins[0].newest
	m.after(time.Second, func() { m.hear(newest) })
	m.checkInAfter(advice.Next*3/5 + m.upTo(advice.Next*2/5))
}

// followOrigin starts a mirror that has no plan.
func (m *mirror) followOrigin() {
	m.started = true
	m.scheduler.SetRoutes(m.plan.Routes())
	m.arrange()
}

// checkInAfter has the mirror check in then, unless it does so sooner.
func (m *mirror) checkInAfter(wait time.Duration) {
	before := m.checkIns
	m.after(wait, func() {
		if m.checkIns == before {
			m.checkIns++
			m.checkIn()
		}
	})
}

// relays returns those in the plan and the spares, in the order in which they should hear of a version.
func (m *mirror) relays() (urls []string) {
	for _, tier := range [][]fleet.Relay{m.plan.Holders, m.plan.Feeders, m.plan.Standby, m.plan.Partners} {
		for i := range tier {
			if url := tier[(i+int(m.number))%len(tier)].URL; url != "" && url != m.url {
				urls = append(urls, url)
			}
		}
	}
	spares := slices.DeleteFunc(slices.Clone(m.candidates), func(url string) bool { return slices.Contains(urls, url) })
	return append(urls, spares...)
}

// arrange tells the scheduler of the sources, and listens to the first few.
func (m *mirror) arrange() {
	var specs []schedule.Spec
	var followed []*host
	for _, url := range m.relays() {
		specs = append(specs, schedule.Spec{Name: url, Role: schedule.Peer})
		if len(followed) < newsSources && m.byURL[url].fault != Dead {
			followed = append(followed, m.byURL[url])
		}
	}
	if m.plan.FromOrigin() || len(specs) < fewRelays || len(followed) < newsSources {
		followed = append(followed, m.origins...)
	}
	for _, node := range m.origins {
		specs = append(specs, schedule.Spec{Name: node.url, Role: schedule.LastResort})
		m.keepWarm(node)
	}
	m.scheduler.SetSources(specs, m.now())
	for _, node := range m.origins {
		if m.plan.Share() > 0 && !slices.Contains(m.answeringNodes(), node) {
			m.scheduler.Source(node.url).Failed(m.now())
		}
	}

	for _, old := range m.followed {
		if !slices.Contains(followed, old) {
			old.followers = slices.DeleteFunc(old.followers, func(other *mirror) bool { return other == m })
		}
	}
	for _, source := range followed {
		if source.fault == Dead {
			m.scheduler.Source(source.url).Failed(m.now())
		} else if !slices.Contains(m.followed, source) {
			m.follow(source)
		}
	}
	m.followed = followed
	m.step()
}

func (m *mirror) keepWarm(node *host) {
	for m.walks[schedule.Normal].jobs == 0 && len(m.idle[node]) < m.scheduler.FeedConnections()/originNodes {
		m.idle[node] = append(m.idle[node], m.connect(node, &m.host))
	}
}

// follow opens a stream of offers.
func (m *mirror) follow(source *host) {
	source.followers = append(source.followers, m)
	if source.gone() {
		return
	}
	m.scheduler.Source(source.url).SawRoundTrip(m.delay(&m.host, source)+m.delay(source, &m.host), m.now())
	m.offer(source, m, 3*m.pathBetween(source, &m.host).roundTrip/2)
}

// announce tells a host's followers of its newest version.
func (f *Fleet) announce(from *host) {
	for _, follower := range from.followers {
		f.offer(from, follower, 0)
	}
}

// offer sends one message of a stream of offers, after a wait.
func (f *Fleet) offer(from *host, to *mirror, wait time.Duration) {
	if from.gone() {
		return
	}
	newest := from.newest
	f.after(wait+f.delay(from, &to.host), func() {
		if !slices.Contains(to.followed, from) {
			return
		}
		switch {
		case newest <= to.newest:
		case from == to.announcer():
			to.hear(newest)
		default:
			f.after(headStart+f.pathBetween(from, &to.host).roundTrip, func() { to.hear(newest) })
		}
	})
}

// announcer is the source whose announcements come unasked.
func (m *mirror) announcer() *host {
	if m.plan.FromOrigin() {
		return m.origins[0]
	}
	return m.followed[0]
}

func (m *mirror) hear(version uint64) {
	if version > m.newest && !m.gone() {
		m.newest = version
		if !m.options.NoShreds {
			m.expectBundles()
		}
		m.announce(&m.host)
		m.advance()
		m.step()
	}
}

// advance switches to the target once it is whole, and keeps a few steps of it wanted.
func (m *mirror) advance() {
	if !m.started {
		return
	}
	if m.hasTarget() {
		for ; m.whole < m.target; m.whole++ {
			m.switches = append(m.switches, m.elapsed)
			if m.elapsed > m.promptAt {
				m.promptAt = max(m.elapsed, m.promptAt+promptEvery)
				m.checkInAfter(m.promptAt - m.elapsed + afterSwitch)
			}
		}
		m.wakeParked()
		m.target = m.newest
	}
	if !m.awaitsPush() {
		m.want(schedule.Batch{Version: m.target}, m.versions[m.target].objects)
		if !m.options.NoShreds && m.hasTarget() && m.whole < m.target { // it was all pushed
			m.advance()
		}
	}
	m.want(schedule.Batch{Priority: schedule.Staging}, m.stage.end)
}

func (m *mirror) hasTarget() bool {
	w := m.walks[schedule.Normal]
	return w.jobs == 0 && w.planned == m.versions[m.target].objects
}

// want adds batches like that one, of the objects before end that the mirror lacks, until enough are under way.
func (m *mirror) want(batch schedule.Batch, end int) {
	w := &m.walks[batch.Priority]
	for w.planned < end && w.jobs < min(max(aheadSteps, aheadWindows*m.scheduler.Window()/stepBytes), mostSteps, aheadSteps+w.done/2) {
		batch.Items = nil
		for bytes := 0; bytes < stepBytes && w.planned < end; w.planned++ {
			if !m.held[w.planned] && m.stage.has(w.planned) == (batch.Priority == schedule.Staging) {
				batch.Items = append(batch.Items, m.objects[w.planned])
				bytes += m.objects[w.planned].Size
			}
		}
		if len(batch.Items) > 0 {
			w.jobs++
			m.scheduler.Add(batch, m.now())
		}
	}
}

// store keeps an object, and sends it to those who wait for it.
func (m *mirror) store(want *schedule.Want) {
	m.held[indexOf(want.ID)] = true
	if m.stage.has(indexOf(want.ID)) {
		m.staged++
		m.stagedAt = m.elapsed
	}
	m.wakeParked()
}

func (m *mirror) wakeParked() {
	m.parked = slices.DeleteFunc(m.parked, func(r *request) bool {
		r.sendReady(&m.host, 0)
		return len(r.absent) == 0 || r.ending
	})
}

// retry wants again, after a pause, what a job failed to get.
func (m *mirror) retry(job *schedule.Job) {
	batch := schedule.Batch{Version: job.Version, Priority: job.Priority}
	for _, want := range job.Wants() {
		if i := indexOf(want.ID); !m.held[i] {
			batch.Items = append(batch.Items, m.objects[i])
		}
	}
	m.remove(job)
	m.after(retryAfter, func() {
		m.scheduler.Add(batch, m.now())
		m.step()
	})
}

func (m *mirror) remove(job *schedule.Job) {
	m.scheduler.Remove(job, m.now())
	for _, r := range m.running {
		if r.Job == job && !r.Complete() {
			r.cancel()
		}
	}
}

// step carries out the scheduler's plan.
func (m *mirror) step() {
	if m.gone() {
		return
	}
	now := m.now()
	for _, r := range m.running {
		m.scheduler.Progress(r.Request, r.progress, now)
	}
	plan := m.scheduler.Next(now)
	for _, r := range m.running {
		if slices.Contains(plan.Cancel, r.Request) {
			r.cancel()
		}
	}
	for _, planned := range plan.Start {
		m.start(planned)
	}
	for _, job := range plan.Failed {
		m.retry(job)
	}
	m.wakeAt = plan.Wake
	if !plan.Wake.IsZero() {
		m.after(plan.Wake.Sub(now), func() {
			if m.wakeAt.Equal(plan.Wake) {
				m.step()
			}
		})
	}
}
