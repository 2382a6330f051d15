package workload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// This file has the commands for stages. stagers.go has those who run them.

// stagedDir has every file that is staged. No two are alike.
const stagedDir = "staged"

// staging is what has been sent to stages.
type staging struct {
	landing atomic.Int32 // commands under way

	mu    sync.Mutex
	files []stagedFile // those that are one object, oldest first
}

type stagedFile struct {
	name    string
	content []byte
}

// Landing reports whether a stage is being landed.
func (w *Workload) Landing() bool { return w.staging.landing.Load() > 0 }

func (a *actor) stagedName() string { return fmt.Sprint(stagedDir, "/", a.serial.Add(1)) }

// newStaged returns a small file, which readers will look for by its name and its hash.
func (a *actor) newStaged() stagedFile {
	f := stagedFile{a.stagedName(), noise(a.Rand, 2<<10)}
	a.staging.mu.Lock()
	defer a.staging.mu.Unlock()
	a.staging.files = append(a.staging.files, f)
	return f
}

// newBuild returns one such file, and another of the given size.
func (a *actor) newBuild(size int) tree {
	f := a.newStaged()
	return tree{f.name: f.content, a.stagedName(): noise(a.Rand, size)}
}

// anyStaged returns one of the small files, most often a recent one.
func (a *actor) anyStaged() (_ stagedFile, found bool) {
	a.staging.mu.Lock()
	defer a.staging.mu.Unlock()
	count := len(a.staging.files)
	if count == 0 {
		return stagedFile{}, false
	}
	return a.staging.files[count-1-a.IntN(min(count, []int{4, 12, count}[a.IntN(3)]))], true
}

// onStage runs a command until it has a verdict, records that, and reports whether it succeeded.
func (a *actor) onStage(ctx context.Context, act history.StageAct, args ...string) bool {
	v := a.retry(ctx, args...)
	a.Recorder.StageAct(v.of(act))
	return v.outcome == history.OK
}

func (v verdict) of(act history.StageAct) history.StageAct {
	act.Span, act.Outcome, act.Error, act.Outlived = v.span, v.outcome, v.failure, v.outlived
	return act
}

// addToStage returns the revision, or 0. The key is named only if it is not the admin's.
func (a *actor) addToStage(ctx context.Context, stage, key string, change tree, flags ...string) uint64 {
	archive, deletions := change.tar()
	if a.IntN(2) == 0 {
		flags = append(flags, "--id", a.newChange())
	}
	args := slices.Concat([]string{"publish", "--tar", "-", "--prefix", a.Recorder.Folder, "--stage", stage}, deletions, flags)
	if len(deletions) == 0 {
		return a.recordRevision(stage, key, change, a.persist(ctx, archive, args...))
	}
	return a.recordRevision(stage, key, change, a.persistOnHead(ctx, archive, append(args, "--overwrite")...))
}

// persistOnHead is persist with the head as its base, which it takes anew if that expires.
func (a *actor) persistOnHead(ctx context.Context, stdin []byte, args ...string) verdict {
	start := a.Recorder.Now()
	for {
		v := a.retry(ctx, "pin", "--origin")
		if v.outcome == history.OK {
			v = a.persist(ctx, stdin, slices.Concat(args, []string{"--base", fmt.Sprint(number(v.output))})...)
		}
		if v.outcome != history.Expired {
			v.span.Start = start
			return v
		}
	}
}

// takeOut returns the revision, or 0.
func (a *actor) takeOut(ctx context.Context, stage, name string) uint64 {
	return a.recordRevision(stage, "", tree{name: nil}, a.persist(ctx, nil, "stage", "remove", stage, a.inFolder(name)))
}

func (a *actor) recordRevision(stage, key string, change tree, v verdict) uint64 {
	act := v.of(history.StageAct{Stage: stage, Verb: history.Add, Key: key, Files: change.digests(), Revision: number(v.output)})
	a.Recorder.StageAct(act)
	return act.Revision
}

func (a *actor) spreadStage(ctx context.Context, stage string) bool {
	return a.onStage(ctx, history.StageAct{Stage: stage, Verb: history.Spread}, "stage", "spread", stage)
}

// getStage reads all of a stage.
func (a *actor) getStage(ctx context.Context, stage string) history.StageAct {
	for {
		dir := a.scratch("stage")
		v := a.try(ctx, nil, "get", "--stage", stage, "-o", dir)
		var read history.Read
		if v.outcome == history.OK {
			a.collect(&read, filepath.Join(dir, a.Recorder.Folder), "")
		}
		_ = os.RemoveAll(dir)
		act := v.of(history.StageAct{Stage: stage, Verb: history.Get, Files: read.Files, Revision: number(v.output)})
		if v.outcome == history.Conflict { // it is told to read again, and the judge wants the landing that overtook it
			a.Recorder.StageAct(act)
		} else if v.decided() || !a.rest(ctx, 100*time.Millisecond) {
			a.Recorder.StageAct(act)
			return act
		}
	}
}

// land publishes a stage with a new index: up to p's revision, or else all of it.
func (a *actor) land(ctx context.Context, p history.Publish) history.Outcome {
	index := tree{a.stagedName(): noise(a.Rand, 100)}
	archive, _ := index.tar()
	staged := p.New
	p.Client, p.New, p.WholeStage = a.name, index.digests(), p.Revision == 0
	maps.Copy(p.New, staged)
	args := []string{"publish", "--json", "--tar", "-", "--prefix", a.Recorder.Folder, "--from-stage", stageAt(p.Stage, p.Revision)}
	if a.IntN(2) == 0 {
		p.Client = ""
		args = append(args, "--id", p.Change)
	}
	a.staging.landing.Add(1)
	defer a.staging.landing.Add(-1)
	return a.insist(ctx, p, archive, args...)
}

func stageAt(stage string, revision uint64) string {
	if revision == 0 {
		return stage
	}
	return fmt.Sprint(stage, "@", revision)
}

// readLanding fills in what a landing was told.
func readLanding(p *history.Publish, output string) {
	var receipt struct {
		Version   uint64
		FromStage struct{ Revision uint64 } `json:"from_stage"`
	}
	_ = json.Unmarshal([]byte(output), &receipt) // one that failed has printed nothing
	p.Version = receipt.Version
	if p.WholeStage {
		p.Revision = receipt.FromStage.Revision
	}
	if p.Outcome == history.NotFound || p.Outcome == history.Conflict {
		p.Outcome = history.Preempted
	}
}

// misland tries a landing that must be refused, as a new client.
func (a *actor) misland(ctx context.Context, stage string, revision uint64) {
	stranger := a.actor(a.newChange())
	defer os.RemoveAll(stranger.cli.State)
	v := stranger.try(ctx, nil, "publish", "--from-stage", stageAt(stage, revision), "--timeout", "3s")
	a.Recorder.StageAct(v.of(history.StageAct{Stage: stage, Verb: history.Misland, Revision: revision}))
}

// pry keeps asking a server for staged files: by path, and by hash as readers and mirrors do.
func (a *actor) pry(ctx context.Context, server string) {
	w := a.watcher(server)
	defer w.http.CloseIdleConnections()
	for a.rest(ctx, 100*time.Millisecond) {
		f, found := a.anyStaged()
		if !found {
			continue
		}
		w.probe(ctx, f)
		if latest := w.latest(ctx).Version; latest >= a.first {
			w.file(ctx, latest, f.name, false)
		}
	}
}

func (w *watcher) probe(ctx context.Context, f stagedFile) {
	id := sha256.Sum256(f.content)
	method, path, body := http.MethodGet, fmt.Sprintf("/objects/%x", id), []byte(nil)
	if w.IntN(2) == 0 {
		method, path, body = http.MethodPost, "/objects"+[]string{"", "?relay=alone", "?relay=alone&stage", "?wait=50ms"}[w.IntN(4)], id[:]
	}
	var read history.Read
	answer, _ := w.sendBody(ctx, &read, method, path, http.Header{}, body)
	if read.Outcome == history.OK || read.Outcome == history.NotFound {
		w.Recorder.Probe(history.Probe{
			Span: read.Span, Server: w.server, Request: method + " " + path, Digest: history.DigestOfSum(id),
			Given: bytes.Contains(answer, f.content), // which doesn't compress
		})
	}
}
