#!/usr/bin/env python3
"""Adds a throwaway trace to the copy of the source that it is run in. A server then writes $SLIPWAY_TRACE/PORT.trace.

Each line has a time in ms and a letter. P: a plan. T, F, S: a version is targeted, fetched, committed. W: it is offered.
O: an object came. R: a request ended. Their lower case is a stage's. U: kB/s sent in each class. H: the host's counters.
"""
import os, re

os.makedirs("internal/trace")
open("internal/trace/trace.go", "w").write('''package trace

import ("bufio"; "fmt"; "os"; "slices"; "strings"; "sync"; "time")

var mu sync.Mutex
var out *bufio.Writer

func init() {
	dir, at := os.Getenv("SLIPWAY_TRACE"), slices.Index(os.Args, "--listen")
	if dir == "" || at < 0 { return }
	port := strings.Trim(os.Args[at+1], ":")
	f, _ := os.OpenFile(dir+"/"+port+".trace", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	out = bufio.NewWriterSize(f, 1<<20)
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			if port == "8080" || port == "7000" {
				stat, _ := os.ReadFile("/proc/stat")
				snmp, _ := os.ReadFile("/proc/net/snmp")
				tcp := strings.Fields(strings.Split(string(snmp), "Tcp:")[2])
				Line("H", strings.Join(strings.Fields(string(stat[:200]))[1:9], " "), tcp[9], tcp[10], tcp[11])
			}
			mu.Lock(); out.Flush(); mu.Unlock()
		}
	}()
}

func Line(words ...any) {
	if out == nil { return }
	line := strings.ReplaceAll(fmt.Sprintln(words...), "http://", "")
	mu.Lock(); fmt.Fprint(out, time.Now().UnixMilli()%1e8, " ", line); mu.Unlock()
}
''')


def edit(path, *pairs):
    text = open("internal/" + path).read()
    for old, new in pairs:
        assert old in text, (path, old)
        text = text.replace(old, new.replace("@", old), 1)
    if "trace.Line" in text:
        text = re.sub(r"(?m)^package \w+$", r'\g<0>\nimport "github.com/harborline/slipway/internal/trace"', text, 1)
    open("internal/" + path, "w").write(text)


edit("fetch/meter.go",
     ("type meter struct {", "@\nbegan time.Time\nrepliedAfter, dialled int64"),
     ("GotConn: func(info httptrace.GotConnInfo) {", "@\nif !info.Reused { m.dialled = 1 + time.Since(m.began).Milliseconds() }"),
     ("GotFirstResponseByte: func() {", "@ m.repliedAfter = time.Since(m.began).Milliseconds();"))
edit("fetch/request.go",
     ("r.pool = p\n", "@r.began = time.Now()\n"),
     ("uint64(len(o.Data))})\n", '''@if first && (r.Job.Priority != Staging || o.ID[31] < 8) {
        trace.Line(r.letter("O", "o"), o.ID.String()[:6], len(o.Data)/1000, r.Source.Name, r.To, r.age()) }\n'''),
     ("outcome := r.outcome(ctx, err)\n", '''@if r.Job.Priority != Staging || r.Wants[0].ID[31] < 32 {
        trace.Line(r.letter("R", "r"), r.Source.Name, r.Wants[0].ID.String()[:6], len(r.Wants), r.To, r.age(), r.repliedAfter, int(outcome), r.Source.PassedOver, r.dialled, r.progress().Bytes/1000, r.Wait.Milliseconds()) }\n'''),
     ("func (r *request) send(", '''func (r *request) age() int64 { if r.began.IsZero() { return -1 }; return time.Since(r.began).Milliseconds() }
func (r *request) letter(version, stage string) string { if r.Job.Priority == Staging { return stage }; return version }
@'''))
edit("mirror/follow.go",
     ("err := f.fetchTarget(ctx, job)\n", 'trace.Line("T", job.target.Version, int(f.sources.pool.Rate())/1000)\n@trace.Line("F", job.target.Version)\n'),
     ("f.switched(job)\n", 'trace.Line("S", job.target.Version)\n@'))
edit("mirror/placement.go", ("m.sources.advise(next.Sources, next.Plan)\n", '@if next.Plan != nil { trace.Line("P", *next.Plan) }\n'))
edit("bulletin/board.go", ("PostWhole(root trust.SignedRoot) {\n", '@trace.Line("W", root.Version)\n'))
edit("serve/uplink/review.go", ("\tagain := active", '''if active { trace.Line("U", int(rates[Reading])/1000, int(rates[Relaying])/1000, int(rates[Staging])/1000, int(rates[Replicating])/1000,
    stages, int(r.stageGovernor.rate)/1000, int(r.relayGovernor.rate)/1000, int(r.governor.rate)/1000) }\n@'''))
