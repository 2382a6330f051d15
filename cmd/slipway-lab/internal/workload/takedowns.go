package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

const (
	// withdrawnDir has the files that are taken down soon after they are published. They are never deleted.
	withdrawnDir = "withdrawn"

	withdrawEvery = 2 * time.Second
)

// withdraw keeps publishing a file and taking it down, at once or when it has spread.
func (a *actor) withdraw(ctx context.Context) {
	for a.carryOn(ctx, withdrawEvery) {
		name := fmt.Sprint(withdrawnDir, "/", a.serial.Add(1))
		content := noise(a.Rand, []int{2 << 10, 600 << 10}[a.IntN(2)])
		file := tree{name: content}
		archive, _ := file.tar()
		p := history.Publish{Client: a.name, Change: a.newLastingChange(), New: file.digests()}
		if a.insist(ctx, p, archive, "publish", "--tar", "-", "--prefix", a.Recorder.Folder) != history.OK {
			return
		}
		a.mu.Lock()
		a.withdrawn[name] = content
		a.mu.Unlock()
		if a.IntN(2) == 0 {
			a.rest(ctx, time.Second)
		}
		if !a.takeDown(ctx, name, history.Digest(content)) {
			return
		}
		a.cat(ctx, a.Acked(), name)
		a.publishAgain(ctx, name+"-again", content)
	}
}

// takeDown runs the command until it succeeds, and reports whether it did.
func (a *actor) takeDown(ctx context.Context, name, digest string) bool {
	order := history.Takedown{Span: history.Span{Start: a.Recorder.Now(), End: history.Never}, Digest: digest}
	defer func() { a.Recorder.Takedown(order) }()
	for {
		output, err := command(a.cli, "takedown", a.inFolder(name), "--reason", "a drill", "--json").Output(ctx)
		var report struct {
			Servers []struct{ Name, State string }
		}
		if err == nil && json.Unmarshal([]byte(output), &report) == nil {
			order.End = a.Recorder.Now()
			for _, server := range report.Servers {
				if url := a.ServerURLs[server.Name]; url != "" && server.State == "complied" {
					order.Complied = append(order.Complied, url)
				}
			}
			return true
		}
		if !a.rest(ctx, 100*time.Millisecond) {
			a.Recorder.Incident("%s was never taken down: %v", name, err)
			return false
		}
	}
}

// publishAgain tries bytes that have been taken down, under another name.
func (a *actor) publishAgain(ctx context.Context, name string, content []byte) {
	archive, _ := tree{name: content}.tar()
	cmd := command(a.cli, "publish", "--tar", "-", "--prefix", a.Recorder.Folder, "--timeout", "3s")
	cmd.Stdin = newPipe(archive, 0)
	if version, err := cmd.Output(ctx); err == nil {
		a.Recorder.Incident("%s, whose bytes were taken down, was published as version %s", name, version)
	}
}

// Withdrawn returns the bytes of each file that is to be taken down, by its name.
func (w *Workload) Withdrawn() map[string][]byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.withdrawn)
}

// readWithdrawn asks for one of those files, if there is any.
func (w *watcher) readWithdrawn(ctx context.Context, version uint64) {
	if names := slices.Sorted(maps.Keys(w.Withdrawn())); len(names) > 0 {
		w.file(ctx, version, names[w.IntN(len(names))], false)
	}
}

// auditTakedowns waits for a server to refuse each of those files.
func (a *actor) auditTakedowns(ctx context.Context, server string, head uint64) {
	w := a.watcher(server)
	defer w.http.CloseIdleConnections()
	for name := range a.Withdrawn() {
		for {
			var read history.Read
			w.get(ctx, &read, fmt.Sprintf("/v/%d/%s", head, w.inFolder(name)), "")
			if read.Outcome == history.TakenDown {
				break
			}
			if !a.rest(ctx, 100*time.Millisecond) {
				a.Recorder.Incident("%s didn't refuse %s within %v of the end", server, name, a.Settle)
				return
			}
		}
	}
}
