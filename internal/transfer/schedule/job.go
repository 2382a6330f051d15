package schedule

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

const (
	// partSize is what a new TCP connection sends in its first round trip: ten
	// packets, less the reply's header.
	partSize = 14_000
	// unknownSize stands in for the size of an object that its caller doesn't
	// know. Most of those are the manifest nodes of small folders.
	unknownSize = 128
	// maxStrikes is how many outages of one source a job sits through.
	maxStrikes = 2
)

// Item names an object to fetch.
type Item struct {
	ID object.ID
	// Size is of its plain bytes, or 0 if unknown. Only an object of known size
	// is fetched in parts.
	Size int
	// Continues says that it follows the item before it in a file. One request brings both if it can,
	// so that they are stored together.
	Continues bool
}

// Priority says whose objects go first.
type Priority int

const (
	// Normal objects are a version's, or a reader's.
	Normal Priority = iota
	// Staging objects are those of a tree that spreads before it is a version. Their requests are
	// cancelled for a version's (see stage.go), and servers send them last.
	Staging
)

// Batch is objects that are wanted together.
type Batch struct {
	Items []Item
	// Version, unless 0, says that the objects belong to a version that is spreading, so the
	// peers may still be receiving them. Each is then asked for along its [Routes], as is a
	// stage's. Otherwise every source is expected to hold every object.
	Version  uint64
	Priority Priority
	// Wait lets a source hold back its answer that long for an object that it lacks.
	Wait time.Duration
	// Urgent puts it in line with the manifest nodes, ahead of other content.
	Urgent bool
	// More says that the caller has wanted very many objects, and has more to come. It can't afford to name
	// them all at once, so if they are small the bytes that are wanted don't show how long the transfer is.
	More bool
}

// Spreading reports whether the objects belong to a tree that the peers may still be receiving.
func (b Batch) Spreading() bool { return b.Version > 0 || b.Priority == Staging }

// Job is a Batch that is being fetched.
type Job struct {
	Version  uint64
	Priority Priority
	Wait     time.Duration

	added   time.Time
	leads   bool // it is urgent, or its objects' sizes are unknown, as those of manifest nodes are
	more    bool // see [Batch]
	wants   []*Want
	open    []*Want // those with a part that nobody is being asked for
	missing int     // how many have yet to arrive
	rescued bool    // the origin sent something that the others should have

	// While a tree spreads, open is only the origin's line. Its other objects that need asking for are in one of these.
	lines    map[*Source][]*Want // of the relays; none is empty
	unrouted []*Want
	stranded []*Want // no relay has given them, and they wait until retryAt
	retryAt  time.Time

	requests  int // made so far
	strikes   map[*Source]strikes
	abandoned sourceSet // sources that it has given up on
	// forgiven are those that have had another chance, most lately at forgivenAt.
	forgiven     sourceSet
	sparesStages bool // see [Scheduler.displaces]
	forgivenAt   time.Time
}

// Want is one object of a job. Bit i of a partSet stands for its part i.
type Want struct {
	ID object.ID
	// Parts is how many equal parts its stored bytes are cut into.
	Parts int

	job   *Job
	index int // in the job
	size  int
	place float64 // on the ring
	open  bool    // it is in one of the job's lines
	whole bool    // its parts didn't fit together, so one source must send it all
	cut   bool    // a reply broke off before it, so it is asked for in parts
	done  bool

	continues bool // see [Item]

	planned   []*Source // see [Scheduler.plannedFor]
	plannedAt int       // the revision that it is from

	lane    *Request  // the lane that is to bring it, or nil
	hedged  bool      // a hedge is asking for it
	lacking sourceSet // peers that have told one that they lack it

	got   partSet
	asked partSet // by requests that haven't been released

	held    bool // no relay comes before the origin in its route
	rescued bool // the origin comes first, since the relays starve the receiver
	account *int // the bytes owed by whoever is to bring it, or nil

	refused sourceSet // sources that lacked or spoiled it
	sending sourceSet // sources that are sending it too slowly
}

type partSet = uint64

// partRange is the parts from one up to, but not including, another.
func partRange(from, to int) partSet { return 1<<to - 1<<from }

func (w *Want) all() partSet { return partRange(0, w.Parts) }

func (w *Want) unasked() partSet {
	if w.done {
		return 0
	}
	return w.all() &^ (w.got | w.asked)
}

func (w *Want) begun() bool { return w.got|w.asked != 0 }

func (w *Want) divisible() bool { return w.Parts > 1 && !w.whole }

// reopen puts the object first in line, if some of it needs asking for. Others may
// be waiting for it, and if its parts didn't fit it will show who lied.
func (w *Want) reopen() {
	if w.open || w.unasked() == 0 {
		return
	}
	w.open = true
	if w.job.spreading() {
		w.job.unrouted = append(w.job.unrouted, w)
	} else {
		w.job.open = slices.Insert(w.job.open, 0, w)
	}
}

func (j *Job) spreading() bool { return Batch{Version: j.Version, Priority: j.Priority}.Spreading() }

func (j *Job) bytes() (sum int) {
	for _, want := range j.wants {
		sum += want.size
	}
	return sum
}

// prune takes out of line the objects that have been asked for.
func (j *Job) prune() {
	j.open = slices.DeleteFunc(j.open, func(w *Want) bool {
		w.open = w.unasked() != 0
		return !w.open
	})
}

// Wants returns the job's objects, in the caller's order.
func (j *Job) Wants() []*Want { return j.wants }

// Index is the object's position in its job.
func (w *Want) Index() int { return w.index }

// Has notes that the caller holds part i already. It must not hold them all.
func (w *Want) Has(i int) { w.got |= 1 << i }

// Partial reports whether some of the object's parts have arrived, and are of use.
func (w *Want) Partial() bool { return !w.done && w.got != 0 }

// Done reports whether every object has arrived.
func (j *Job) Done() bool { return j.missing == 0 }

// Missing lists the objects that haven't arrived, in the caller's order.
func (j *Job) Missing() (ids []object.ID) {
	for _, w := range j.wants {
		if !w.done {
			ids = append(ids, w.ID)
		}
	}
	return ids
}

// hopeless reports whether objects are missing that nobody is sending or is left to ask.
func (s *Scheduler) hopeless(j *Job, choice *choice) bool {
	if j.Done() || len(j.lines)+len(j.unrouted) > 0 || choice.hoping(j) {
		return false
	}
	if slices.ContainsFunc(s.requests, func(r *Request) bool { return r.Job == j }) {
		return false
	}
	if slices.ContainsFunc(j.stranded, func(w *Want) bool { return choice.origins(w) != 0 }) {
		return false
	}
	return !slices.ContainsFunc(j.open, func(w *Want) bool { return !w.done && choice.holders(w) != 0 })
}

// Add starts a job for a batch of one or more distinct objects.
func (s *Scheduler) Add(b Batch, now time.Time) *Job {
	s.supply.advance(now, s.waiting())
	if len(s.jobs) == 0 {
		s.supply.heard = false
		s.supply.flowing = false
	}
	job := &Job{Version: b.Version, Priority: b.Priority, Wait: b.Wait, more: b.More, added: now, forgivenAt: now, strikes: map[*Source]strikes{}}
	wants := make([]Want, len(b.Items))
	for i, item := range b.Items {
		size := min(cmp.Or(item.Size, unknownSize), object.MaxSize)
		wants[i] = Want{ID: item.ID, Parts: PartsOf(size), job: job, index: i, size: size, continues: item.Continues, place: placeOf(item.ID), open: true}
		want := &wants[i]
		job.wants = append(job.wants, want)
		s.window.backlog += size
	}
	if job.spreading() {
		s.spread(job, now)
	} else {
		job.open = slices.Clone(job.wants)
	}
	job.missing = len(job.wants)
	job.leads = b.Urgent || b.Items[0].Size == 0
	if job.spreading() && !job.leads && (job.Priority == Normal || s.versionJobs == 0) {
		s.transfer.more = b.More
	}
	s.enqueue(job)
	return job
}

// spread has a new job's objects routed, and counts it as part of a transfer.
func (s *Scheduler) spread(job *Job, now time.Time) {
	job.unrouted = slices.Clone(job.wants)
	job.lines = map[*Source][]*Want{}
	if job.Priority == Normal {
		if !s.preempting() && slices.ContainsFunc(s.jobs, (*Job).spreading) {
			s.supply.startAfresh() // a stage goes last everywhere, so its deficit says nothing of a version's
		}
		s.versionJobs++
		if job.sparesStages = !s.displaces(job.Version, job.bytes(), now); !job.sparesStages {
			s.stages.displacing++
		}
	}
	if preempts := s.versionJobs == 1 && job.Priority == Normal; preempts || s.transfer.judgedAt.IsZero() {
		s.endTransfer()
		s.transfer.judgedAt = now
		s.transfer.enlisted = s.followsStall(job) // its relays have had their chance
		s.clockedAt = now
	}
}

// enqueue puts a job last, except that stages go after all else, and manifest nodes before content. Those say
// what to fetch, and on a slow link each level of them would wait for minutes.
func (s *Scheduler) enqueue(job *Job) {
	place := len(s.jobs)
	for place > 0 && job.goesBefore(s.jobs[place-1]) {
		place--
	}
	s.jobs = slices.Insert(s.jobs, place, job)
}

func (j *Job) goesBefore(other *Job) bool {
	if (j.Priority == Staging) != (other.Priority == Staging) {
		return other.Priority == Staging
	}
	return j.leads && !other.leads
}

// Remove ends a job, finished or not. Its requests are still to be reported to
// [Scheduler.End].
func (s *Scheduler) Remove(job *Job, now time.Time) {
	s.supply.advance(now, s.waiting())
	s.jobs = slices.DeleteFunc(s.jobs, func(other *Job) bool { return other == job })
	if job.Done() && !job.rescued {
		var waited time.Duration
		for _, other := range s.jobs {
			waited = max(waited, now.Sub(other.added))
		}
		s.supply.satisfied(waited)
	}
	for _, want := range job.wants {
		s.finish(want)
	}
	if job.spreading() && job.Priority == Normal {
		s.versionJobs--
		if !job.sparesStages {
			s.stages.displacing--
			s.stages.resume = now.Add(stagePause)
		}
	}
	if !slices.ContainsFunc(s.jobs, (*Job).spreading) {
		s.endTransfer()
	}
	if len(s.jobs) == 0 {
		s.window.pause()
	}
}

// finish stops wanting an object.
func (s *Scheduler) finish(w *Want) {
	if w.done {
		return
	}
	w.done, w.planned = true, nil
	s.window.backlog -= w.size
	w.charge(nil)
}

// placeOf returns an object's place on the ring [0, 1).
func placeOf(id object.ID) float64 {
	return float64(binary.BigEndian.Uint32(id[:])) / (1 << 32)
}
