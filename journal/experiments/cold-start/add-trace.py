#!/usr/bin/env python3
"""Adds a throwaway trace of first copies to the copy of the source that it is run in, after full-size/add-trace.py.

While a mirror has no version, it writes these lines:
  cJ  a job has ended
  cS  the scheduler's state, and each source's, every 2 s
  cC  sums since the last such line: requests by source and kind, the walker's waits, the server's work
The origin's leader writes cP, each region's relays. Each server also writes CPU profiles and its goroutines.
"""
import re

open("internal/trace/cold.go", "w").write('''package trace

import ("fmt"; "maps"; "os"; "runtime"; "runtime/metrics"; "runtime/pprof"; "slices"; "strings"; "sync"; "sync/atomic"; "syscall"; "time")

var sums = map[string][]int64{}
var sumsMu sync.Mutex
var coldAt atomic.Int64
var begin sync.Once
var ownName string

// Cold says that a first copy is under way, here or at a mirror that this origin plans for.
func Cold() {
	if out == nil { return }
	coldAt.Store(time.Now().Unix())
	begin.Do(func() { go report(); go profiles() })
}

func IsCold() bool { return time.Now().Unix()-coldAt.Load() < 20 }

// Sum adds values to those of a name.
func Sum(name string, values ...int64) {
	if out == nil { return }
	sumsMu.Lock(); defer sumsMu.Unlock()
	s := sums[name]
	if s == nil { s = make([]int64, len(values)); sums[name] = s }
	for i, v := range values { s[i] += v }
}

// Since counts a wait, and its µs.
func Since(name string, began time.Time) { Sum(name, 1, time.Since(began).Microseconds()) }

func report() {
	m := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	for range time.Tick(2 * time.Second) {
		sumsMu.Lock(); taken := sums; sums = map[string][]int64{}; sumsMu.Unlock()
		if !IsCold() { continue }
		var u syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &u)
		metrics.Read(m)
		text := fmt.Sprintf("proc=%d,%d,%d,%d,%d,%d", u.Utime.Nano()/1e6, u.Stime.Nano()/1e6, int(m[0].Value.Float64()*1e3), m[1].Value.Uint64()>>20, m[2].Value.Uint64(), runtime.NumGoroutine())
		for _, name := range slices.Sorted(maps.Keys(taken)) {
			text += " " + name + "=" + strings.ReplaceAll(strings.Trim(fmt.Sprint(taken[name]), "[]"), " ", ",")
		}
		Line("cC", text)
	}
}

func profiles() {
	name := fmt.Sprint(os.Getenv("SLIPWAY_TRACE"), "/", ownName)
	for i, pause := range []time.Duration{15, 40} {
		if time.Sleep(pause * time.Second); !IsCold() { return }
		f, _ := os.Create(fmt.Sprint(name, ".goroutines", i))
		pprof.Lookup("goroutine").WriteTo(f, 1)
		f.Close()
		f, _ = os.Create(fmt.Sprint(name, ".heap", i))
		pprof.Lookup("heap").WriteTo(f, 0)
		f.Close()
		f, _ = os.Create(fmt.Sprint(name, ".cpu", i))
		if pprof.StartCPUProfile(f) == nil { time.Sleep(10 * time.Second); pprof.StopCPUProfile() }
		f.Close()
	}
}
''')

open("internal/transfer/schedule/describe.go", "w").write('''package schedule

import ("fmt"; "time"; "github.com/harborline/slipway/internal/trace")

var describedAt time.Time
var contentSoFar int

func flags(set ...any) (text string) {
	for i := 0; i < len(set); i += 2 { if set[i+1].(bool) { text += set[i].(string) } }
	return text + "-"
}

func (s *Scheduler) describe(now time.Time) {
	if !s.firstCopy || now.Sub(describedAt) < 2*time.Second { return }
	describedAt = now
	trace.Cold()
	var nodeJobs, jobs, missing, inLine, stranded, toOrigin int
	var oldest *Job
	for _, j := range s.jobs {
		if j.leads { nodeJobs++; continue }
		if jobs++; oldest == nil { oldest = j }
		missing, stranded, toOrigin = missing+j.missing, stranded+len(j.stranded), toOrigin+len(j.open)
		for _, line := range j.lines { inLine += len(line) }
	}
	text := fmt.Sprintf("%s hops=%d share=%.2f nodejobs=%d jobs=%d missing=%d inline=%d stranded=%d toorigin=%d left=%d rate=%d window=%d deficit=%d moves=%d reply=%d rev=%d",
		flags("D", s.routes.Direct, "F", s.lanesFull, "W", s.window.limited, "L", s.long(), "w", s.transfer.wasLong, "E", s.transfer.enlisted, "U", s.supply.undersupplied(), "R", s.supply.rescuing, "S", s.planStalled(), "H", s.hedgesFail(), "e", s.ending(), "P", s.paused),
		s.routes.Hops, s.routes.Share, nodeJobs, jobs, missing, inLine, stranded, toOrigin, s.left()/1000, int(s.window.rate()/1000), s.window.size()/1000, s.supply.deficit.Milliseconds(), s.transfer.moves, s.replyDelay.Milliseconds(), s.revision)
	if oldest != nil { text += fmt.Sprintf(" oldest=%d,%d", now.Sub(oldest.added).Milliseconds(), oldest.missing) }
	for _, source := range s.sources {
		if source.running == 0 && source.owes == 0 && !now.Before(source.stalledUntil) { continue }
		var nodes, unreplied, silent, ofOldest int
		for _, r := range s.requests {
			if r.Source != source { continue }
			if r.Job.leads { nodes++ }
			if !r.replied { unreplied++ } else if now.Sub(r.lastByte) > 300*time.Millisecond { silent++ }
			if r.Job == oldest { ofOldest += r.count() - r.answered }
		}
		// flags, round trip, requests, lanes, limit; of the requests: for nodes, with no reply, silent; kB owed; objects of the oldest job
		text += fmt.Sprintf(" @%s=%s,%d,%d,%d,%d,%d,%d,%d,%d,%d", source.Name, flags("O", source.Role == LastResort, "s", now.Before(source.stalledUntil), "b", source.BackedOff(now), "r", now.Before(source.rationedUntil), "c", now.Before(source.cappedUntil)),
			source.nearest.Milliseconds(), source.running, source.lanes, source.limit, nodes, unreplied, silent, source.owes/1000, ofOldest)
	}
	trace.Line("cS", text)
}

// count: requests, objects asked, given, lacked, bytes, ms in all, to get a connection, to the reply, held by this process; cancelled, rationed, other failures, ceded
func (s *Scheduler) count(r *Request, outcome Outcome, now time.Time) {
	if !s.firstCopy { return }
	b := func(is bool) int64 { if is { return 1 }; return 0 }
	kind := flags("n", r.Job.leads, "h", r.state == hedging, "p", r.toPartner, "O", r.Source.Role == LastResort)
	trace.Sum("r"+kind+r.Source.Name, 1, int64(r.count()), int64(r.answered-r.lacked), int64(r.lacked), int64(r.received), now.Sub(r.created).Milliseconds(), r.sent.Sub(r.created).Milliseconds(), r.replyAfter.Milliseconds(), r.held.Milliseconds(),
		b(outcome == Cancelled), b(outcome == Rationed), b(outcome != Answered && outcome != Cancelled && outcome != Rationed), b(!r.cededAt.IsZero() || r.state == released))
}

// noteGot keeps when a job had its first object, half and nine tenths, and who brought the last.
func (j *Job) noteGot(r *Request, w *Want) {
	got, all := len(j.wants)-j.missing, len(j.wants)
	for i, mark := range []int{1, (all + 1) / 2, (9*all + 9) / 10} { if got == mark { j.marks[i] = time.Since(j.added).Milliseconds() } }
	if j.missing == 0 {
		j.last = fmt.Sprintf("%s %s %.8s %d %d %d", r.Source.Name, flags("h", r.state == hedging, "p", r.toPartner, "r", w.refused != 0, "s", w.sending != 0, "O", w.rescued), w.ID.String(), r.created.Sub(j.added).Milliseconds(), r.replyAfter.Milliseconds(), len(r.Wants))
	}
}

// ended: kind, objects before it, its objects, kB, requests; ms to the first, half, nine tenths, all; for the last: source, flags, ID, ms until asked, until the reply, objects in its request
func (s *Scheduler) ended(j *Job, now time.Time) {
	if !s.firstCopy { return }
	trace.Line("cJ", flags("n", j.leads), j.before, len(j.wants), j.bytes()/1000, j.requests, j.marks[0], j.marks[1], j.marks[2], now.Sub(j.added).Milliseconds(), j.last)
}
''')

open("internal/origin/fleet/describe.go", "w").write('''package fleet

import ("fmt"; "time"; "github.com/harborline/slipway/internal/trace")

var describedAt = map[string]time.Time{}

// describe gives for each relay: level, weight, flags, and in kB/s its rate, proven, limit, downlink and most sent.
func (g *region) describe(groups int, now time.Time) {
	cold, name := false, g.spares[0].name
	for _, n := range g.spares { cold, name = cold || n.version == 0 && !n.slow, min(name, n.name) }
	if !cold || now.Sub(describedAt[name]) < 5*time.Second { return }
	describedAt[name] = now
	trace.Cold()
	text := fmt.Sprint("rtt=", g.spares[0].roundTrip.Milliseconds(), " groups=", groups, " fast=", g.fast, " holders=", g.holders, " starved=", g.starved, " best=", int(g.best/1000), " bar=", int(g.promising.Down/1000), ",", int(g.promising.Sent/1000))
	for _, n := range g.spares {
		flags := "-"
		for i, is := range []bool{n.likelyStrong(), n.rating.Promising, n.rating.Tried, n.rating.Failed, n.late, n.slow} { if is { flags += "SPTFLs"[i : i+1] } }
		text += fmt.Sprintf(" @%s=%d,%d,%s,%d,%d,%d,%d,%d,%d", n.url, n.level, n.weight, flags, int(n.rate()/1000), int(n.rating.Proven/1000), int(n.rating.Limit/1000), int(n.down/1000), int(n.peak.Sent/1000), len(n.followers))
	}
	trace.Line("cP", text)
}
''')


def edit(path, *pairs):
    text = open(path).read()
    for old, new in pairs:
        if old not in text: print("missing:", path, repr(old))
        text = text.replace(old, new.replace("@", old), 1)
    for word, package in (("trace.", "github.com/harborline/slipway/internal/trace"), ("time.", "time")):
        if "trace/trace.go" not in path and re.search(r"\b" + re.escape(word) + "[A-Z]", text) and f'"{package}"' not in text:
            text = re.sub(r"(?m)^package \w+$", r'\g<0>\nimport "%s"' % package, text, 1)
    open(path, "w").write(text)


s = "internal/transfer/schedule/"
edit(s + "schedule.go", ("\ts.forgive(now)\n", "s.describe(now)\n@"))
edit(s + "outcome.go", ("\tsource := r.Source\n\tatLimit", "s.count(r, outcome, now)\n@"))
edit(s + "request.go", ("\treplied   bool\n", "@replyAfter time.Duration\n"), ("\tr.replied = true\n", "@r.replyAfter = after\n"), ("\tr.Job.missing--\n", "@if s.firstCopy { r.Job.noteGot(r, w) }\n"))
edit(s + "job.go", ("\tadded   time.Time\n", "@marks [3]int64\nlast string\nbefore int\n"),
     ("\ts.enqueue(job)\n", "@if s.firstCopy && !job.leads { job.before = contentSoFar; contentSoFar += len(job.wants) }\n"),
     ("func (s *Scheduler) Remove(job *Job, now time.Time) {\n", "@s.ended(job, now)\n"))
edit("internal/transfer/fetch/pool.go", ("func (p *Pool) step(now time.Time) {\n", '@defer trace.Since("step", time.Now())\n'))
edit("internal/transfer/lookahead.go", ("func (l *lookahead) enter(ctx context.Context, s step) error {\n", '@defer trace.Since("wait.admit", time.Now())\n'))
edit("internal/transfer/prefetch.go", ("\t\twaiting, stop := context.WithCancel(ctx)\n", 'defer trace.Since("wait.node", time.Now())\n@'))
edit("internal/transfer/walker.go", ("func (w *walker) sealStep(ctx context.Context, s step) error {\n", '@defer trace.Since("seal", time.Now())\n'))
edit("internal/transfer/sync.go", ("\ts.Expect(tree)\n", '@if o.InOrder { trace.Line("cSync", o.Version, len(o.Cutoffs)) }\n'))
edit("internal/serve/objects.go",
     ("\tw.speakProtocol()\n\treturn o.limits.buffered(w, func(out *bufio.Writer) error {\n\t\tb := &batch{reader: o.reader, ctx: r.Context(), reply: w, out: out}\n",
      'began := time.Now()\n@trace.Since("srv.buffer", began)\ndefer func() { trace.Sum("srv", 1, int64(len(ids)), int64(b.bytes), time.Since(began).Milliseconds(), b.sending.Milliseconds(), b.flushes, b.flushing.Milliseconds(), b.absent, b.crowded) }()\n'),
     ("\tsender *sender // nil until it is needed\n", "@sending, flushing time.Duration\nflushes, absent, crowded int64\n"),
     ("func (b *batch) sendIfHeld(id object.ID) (held bool, err error) {\n", "@defer func(began time.Time) { b.sending += time.Since(began) }(time.Now())\n"))
edit("internal/origin/fleet/levels.go", ("\tnewest := g.version()\n", "defer g.describe(groups, now)\n@"))
edit("internal/trace/trace.go", ('\tif dir == "" || name == "" { return }\n', 'if name == "" && len(os.Args) > 1 && os.Args[1] == "origin" { name = "origin" }\nownName = name\n@'))
