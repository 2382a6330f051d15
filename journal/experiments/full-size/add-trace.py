#!/usr/bin/env python3
"""Adds a throwaway trace to the copy of the source that it is run in.

A server then writes $SLIPWAY_TRACE/PORT.trace, and a publisher publisher.trace. A line has the Unix time in ms, an event, and
mostly a version. The lab begins its schedule at $LAB_BEGIN, so that other hosts can time their faults, and prints each clock's offset.
"""
import os, re

os.makedirs("internal/trace")
open("internal/trace/trace.go", "w").write('''package trace

import ("bufio"; "fmt"; "os"; "path/filepath"; "slices"; "strings"; "sync"; "syscall"; "time")

var mu sync.Mutex
var out *bufio.Writer
var unbuffered bool

func init() {
	dir, name := os.Getenv("SLIPWAY_TRACE"), ""
	if at := slices.Index(os.Args, "--listen"); at >= 0 {
		name = strings.Trim(os.Args[at+1], ":")
	} else if slices.Contains(os.Args, "--base") {
		name, unbuffered = "publisher", true
	}
	if dir == "" || name == "" { return }
	f, _ := os.OpenFile(dir+"/"+name+".trace", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	out = bufio.NewWriterSize(f, 1<<16)
	Line("started")
	go func() {
		for range time.Tick(time.Second) { mu.Lock(); out.Flush(); mu.Unlock() }
	}()
}

func Line(words ...any) {
	if out == nil { return }
	line := strings.ReplaceAll(fmt.Sprintln(words...), "http://", "")
	mu.Lock(); defer mu.Unlock()
	fmt.Fprint(out, time.Now().UnixMilli(), " ", line)
	if unbuffered { out.Flush() }
}

// Usage notes, in ms, the process's user and system time, and how long its threads have waited for a core.
func Usage(event string, version uint64) {
	if out == nil { return }
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	var queued int64
	threads, _ := filepath.Glob("/proc/self/task/*")
	for _, thread := range threads {
		var ran, waited int64
		text, _ := os.ReadFile(thread + "/schedstat")
		fmt.Sscan(string(text), &ran, &waited)
		queued += waited
	}
	Line(event, version, u.Utime.Nano()/1e6, u.Stime.Nano()/1e6, queued/1e6)
}
''')


def edit(path, *pairs):
    text = open(path).read()
    for old, new in pairs:
        assert old in text, (path, old)
        text = text.replace(old, new.replace("@", old), 1)
    if "trace.Line" in text:
        text = re.sub(r"(?m)^package \w+$", r'\g<0>\nimport "github.com/harborline/slipway/internal/trace"', text, 1)
    open(path, "w").write(text)


edit("internal/publish/publish.go",
     ("\t\tticket, err = begin()\n", '@trace.Line("ticket")\n'),
     ("\t\tif err := uploads.flush(); err != nil {", 'trace.Line("scanned")\n@'),
     ("\t\toutcome, err = p.send(ctx, ticket, d)\n", 'trace.Line("uploaded")\n@trace.Line("answered")\ngo trace.Usage("usage", 0)\n'))
edit("internal/origin/publication.go",
     ("\terr := p.prepare(ctx)\n", 'v := p.replica.bundles.Board.State().Whole + 1\ntrace.Line("request", v)\n@trace.Line("prepared", v)\n'))
edit("internal/transfer/push/bundle/maker.go",
     ("\tcontent := m.records(c.blobs)\n", 'trace.Line("coding", c.version)\n@'),
     ("\tnote, err := m.Signer().SignBundle(b)\n", '@trace.Line(map[bool]string{true: "sealed", false: "key"}[b.IsSealed()], b.Version)\n'))
edit("internal/transfer/bulletin/board.go",
     ("\t\ts.Whole = root.Version\n", '@trace.Line("offered", root.Version)\ngo trace.Usage("after", root.Version)\n'),
     ("\ts.Newest = root\n", '@trace.Line("heard", root.Version)\n'))
edit("internal/transfer/push/receive/receiver.go",
     ("\ta := newArrival(r, b, r.links)\n", '@trace.Line("note", note.Version, note.Size)\ngo trace.Usage("before", note.Version)\n'),
     ("\tif !signed.IsSealed() {\n", '@trace.Line("key", signed.Version)\n'))
edit("internal/transfer/push/receive/arrival.go",
     ("\tgiven := a.report()\n", '''@var urls []string
        for _, l := range a.links { urls = append(urls, l.URL) }
        trace.Line(map[bool]string{true: "enough", false: "gaveup"}[enough], a.bundle.Version, a.demand.Describe(urls))\n'''),
     ("\tr.hub.OfferAll(a.bundle)\n", 'trace.Line("decoded", a.bundle.Version)\n@'))
open("internal/transfer/push/demand/describe.go", "w").write('''package demand

import "fmt"

// Describe gives the new shreds in each tick, and for each feeder: its share, shreds, first and last in ms, and lanes.
func (d *Demand) Describe(urls []string) (text string) {
	began := d.samples[0].at
	for i, s := range d.samples[1:] { text += fmt.Sprint((s.bytes-d.samples[i].bytes)/d.layout.ShredSize(), ",") }
	text += fmt.Sprint(d.bytes / d.layout.ShredSize())
	for i, f := range d.feeders {
		text += fmt.Sprintf(" %s/%d/%d/%d/%d/%d", urls[i], f.share, f.Shreds, max(f.First.Sub(began).Milliseconds(), -1), max(f.Last.Sub(began).Milliseconds(), -1), f.Lanes)
	}
	return text
}
''')
edit("internal/transfer/sync.go", ("\t\t\to.BeforeBlobs(ctx)\n", 'trace.Line("unpacking", o.Version)\n@trace.Line("unpacked", o.Version)\n'))
edit("internal/transfer/patch/follower.go",
     ("\tif previous != nil { // it is rebuilding", 'trace.Line("patch", a.through)\n@'),
     ("\t\terr := f.withLease(func() error { return try(ctx) })\n", '@trace.Line("patched", a.through)\n'))
edit("internal/mirror/follow.go",
     ("\terr := f.fetchTarget(ctx, job)\n", 'trace.Line("target", job.target.Version, int(f.sources.pool.Rate())/1000)\n@trace.Line("fetched", job.target.Version)\n'))
edit("internal/mirror/placement.go",
     ("\tf.place = next\n", '''if p := next.Plan; p != nil && (f.place.Plan == nil || p.Self != f.place.Plan.Self) { trace.Line("place", int(p.Self.Level), p.Share()) }\n@'''))

lab = "cmd/slipway-lab/internal/lag/"
edit(lab + "schedule.go",
     ('"io"\n', '@"os"\n"strconv"\n'),
     ("func (r *Record) Begin(start time.Time) {\n", '@if at, err := strconv.ParseInt(os.Getenv("LAB_BEGIN"), 10, 64); err == nil { start = time.Unix(at, 0) }\n'))
edit(lab + "watched.go",
     ('"io"\n', '@"os"\n'),
     ("\t\tdefer remote.Close()\n", '@fmt.Fprintln(os.Stderr, "offset", w.names[i], remote.Offset().Microseconds())\n'))
edit("cmd/slipway-lab/internal/process/process.go", ('"PATH=" + os.Getenv("PATH")', '@, "SLIPWAY_TRACE=" + os.Getenv("SLIPWAY_TRACE")'))
