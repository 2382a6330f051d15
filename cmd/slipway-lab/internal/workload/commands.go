package workload

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

var exitCodes = map[int]history.Outcome{
	3: history.Conflict, 4: history.NotFound, 5: history.Expired, 6: history.Unavailable, 7: history.Corrupt, 8: history.Unknown,
	9: history.TakenDown, 10: history.Rebuilt,
}

func commandOutcome(ctx context.Context, err error) (history.Outcome, string) {
	code := cluster.ExitCode(err)
	outcome, listed := exitCodes[code]
	switch {
	case err == nil:
		return history.OK, ""
	case listed:
		return outcome, err.Error()
	case code < 0 && ctx.Err() != nil:
		return history.Killed, ""
	}
	return history.Other, err.Error()
}

var outlivedRun = regexp.MustCompile(`an interrupted run had already published these changes, as (?:version (\d+))?(?: from )?(?:stage [^@]+@(\d+))?,`)

// An earlierRun has what it made: a version, a stage's revision, or a version from one.
type earlierRun struct{ version, revision uint64 }

// outlived reads the refusal of a retry whose first run has landed, and no longer stands.
func outlived(refusal string) (_ earlierRun, found bool) {
	m := outlivedRun.FindStringSubmatch(refusal)
	if m == nil {
		return earlierRun{}, false
	}
	return earlierRun{number(m[1]), number(m[2])}, true
}

func (a *actor) inFolder(name string) string { return path.Join(a.Recorder.Folder, name) }

// run runs a reading command, and fills in who ran it, when, and how it ended.
func (a *actor) run(ctx context.Context, read *history.Read, args ...string) string {
	read.Client = a.name
	read.Start = a.Recorder.Now()
	output, err := command(a.cli, args...).Output(ctx)
	read.End = a.Recorder.Now()
	read.Outcome, read.Error = commandOutcome(ctx, err)
	return output
}

// collect adds the files that a command wrote to its read.
func (a *actor) collect(read *history.Read, dir, under string) {
	var err error
	if read.Files, err = readTree(dir, under); err != nil {
		a.Recorder.Incident("%s: %v", a.name, err)
	}
}

// pin returns a version, or 0.
func (a *actor) pin(ctx context.Context, ask history.Ask, flags ...string) uint64 {
	read := history.Read{Ask: ask, Restricted: ask == history.Newest && len(flags) > 0}
	read.Version = number(a.run(ctx, &read, append([]string{"pin"}, flags...)...))
	a.Recorder.Read(read)
	return read.Version
}

// cat returns a file's bytes, or nil.
func (a *actor) cat(ctx context.Context, version uint64, name string) (content []byte) {
	read := history.Read{Ask: history.Named, Version: version}
	output := a.run(ctx, &read, "cat", a.inFolder(name), "--version", fmt.Sprint(version))
	if read.Outcome == history.OK {
		content = []byte(output)
		read.Files = history.Files{name: history.Digest(content)}
	}
	if read.Outcome == history.TakenDown {
		read.Refused = name
	}
	a.Recorder.Read(read)
	return content
}

// script is a shell user, who pins on chosen servers and gets a folder from any.
func (a *actor) script(ctx context.Context) {
	for a.rest(ctx, 500*time.Millisecond) {
		flags := []string{"--timeout", "1s"}
		for _, server := range a.someServers() {
			flags = append(flags, "--mirror", server)
		}
		version := a.pin(ctx, history.Newest, flags...)
		if version < a.first {
			continue
		}
		dir := a.scratch("get")
		folder := []string{poolDir, sharedDir}[a.IntN(2)]
		read := history.Read{Ask: history.Named, Version: version}
		a.run(ctx, &read, "get", "-o", dir, "--version", fmt.Sprint(version), a.inFolder(folder))
		if read.Outcome == history.OK {
			read.All = folder
		}
		if read.Outcome != history.Killed { // a failure too must leave only whole files
			a.collect(&read, filepath.Join(dir, a.Recorder.Folder), "")
		}
		a.Recorder.Read(read)
		_ = os.RemoveAll(dir)
	}
}

// someServers draws one to three servers, mirrors twice as often as origin nodes.
func (a *actor) someServers() (chosen []string) {
	servers := append(a.servers(), a.Recorder.Mirrors...)
	for range 1 + a.IntN(3) {
		chosen = append(chosen, servers[a.IntN(len(servers))])
	}
	return chosen
}
