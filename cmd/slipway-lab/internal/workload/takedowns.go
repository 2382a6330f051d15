package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

const (
	// withdrawnDir has the files that are taken down soon after they are published. Only those
	// whose order is lifted are deleted, and their bytes come back in restoredDir.
	withdrawnDir = "withdrawn"
	restoredDir  = "restored"

	withdrawEvery = 2 * time.Second
)

// withdraw keeps publishing a file and taking it down, at once or when it has spread.
func (a *actor) withdraw(ctx context.Context) {
	for a.carryOn(ctx, withdrawEvery) {
		name, content := a.newWithdrawn()
		if a.publishLasting(ctx, tree{name: content}) == 0 {
			return
		}
		a.NoteWithdrawn(name, content)
		order, id := a.takeDown(ctx, name, content)
		a.Recorder.Takedown(order)
		if id == 0 {
			return
		}
		a.cat(ctx, a.Acked(), name)
		a.publishAgain(ctx, name+"-again", content)
		a.copyErased(ctx, name)
	}
}

// NoteWithdrawn adds a file that no disk may have at the end.
func (w *Workload) NoteWithdrawn(name string, content []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.withdrawn[name] = content
}

// withdrawAndLift keeps taking a file down and bringing it back under another name. The first
// name is deleted, so its versions expire while the second needs the bytes.
func (a *actor) withdrawAndLift(ctx context.Context) {
	for a.carryOn(ctx, withdrawEvery) {
		name, content := a.newWithdrawn()
		if a.publishLasting(ctx, tree{name: content}) == 0 {
			return
		}
		order, id := a.takeDown(ctx, name, content)
		if id != 0 {
			a.rest(ctx, 500*time.Millisecond)
			order.Lifted = a.Recorder.Now()
			order.Restored = a.restore(ctx, id, name, content)
		}
		a.Recorder.Takedown(order)
	}
}

// lift runs the command until it succeeds, and reports whether it did.
func (a *actor) lift(ctx context.Context, id uint64) bool {
	for {
		_, err := command(a.cli, "takedown", "--lift", fmt.Sprint(id)).Output(ctx)
		if err == nil {
			return true
		}
		if !a.rest(ctx, 100*time.Millisecond) {
			a.Recorder.Incident("order %d was never lifted: %v", id, err)
			return false
		}
	}
}

// restore lifts an order, and returns the version that has the bytes again, or 0.
func (a *actor) restore(ctx context.Context, id uint64, name string, content []byte) (version uint64) {
	if !a.lift(ctx, id) {
		return 0
	}
	a.copyErased(ctx, name)
	again := path.Join(restoredDir, path.Base(name))
	if a.IntN(2) == 0 {
		a.deleteLasting(ctx, name)
		return a.publishLasting(ctx, tree{again: content})
	}
	defer a.deleteLasting(ctx, name)
	return a.publishLasting(ctx, tree{again: content})
}

func (a *actor) newWithdrawn() (name string, content []byte) {
	return fmt.Sprint(withdrawnDir, "/", a.serial.Add(1)), noise(a.Rand, []int{2 << 10, 600 << 10}[a.IntN(2)])
}

// publishLasting returns a version that has the change, or 0. Readers will ask for its files.
func (a *actor) publishLasting(ctx context.Context, change tree) uint64 {
	archive, _ := change.tar()
	p := history.Publish{Client: a.name, Change: a.newLastingChange(), New: change.digests()}
	if a.insist(ctx, p, archive, "publish", "--tar", "-", "--prefix", a.Recorder.Folder) != history.OK {
		return 0
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ordered = slices.AppendSeq(a.ordered, maps.Keys(change))
	return a.acked
}

// deleteLasting deletes a file that nobody else touches. A base that expires is replaced.
func (a *actor) deleteLasting(ctx context.Context, name string) {
	for outcome := history.Expired; outcome == history.Expired && a.rest(ctx, 20*time.Millisecond); {
		if base := a.pin(ctx, history.Head, "--origin"); base != 0 {
			outcome = a.deleteFile(ctx, name, base)
		}
	}
}

// takeDown runs the command until it succeeds, at once or a second later. The ID is 0 if it never did.
func (a *actor) takeDown(ctx context.Context, name string, content []byte, flags ...string) (order history.Takedown, id uint64) {
	if a.IntN(2) == 0 {
		a.rest(ctx, time.Second)
	}
	order = history.Takedown{Span: history.Span{Start: a.Recorder.Now(), End: history.Never}, Digest: history.Digest(content)}
	for {
		output, err := command(a.cli, append([]string{"takedown", a.inFolder(name), "--reason", "a drill", "--json"}, flags...)...).Output(ctx)
		var report struct {
			ID      uint64
			Servers []struct{ Name, State string }
		}
		if err == nil && json.Unmarshal([]byte(output), &report) == nil {
			order.End = a.Recorder.Now()
			for _, server := range report.Servers {
				if url := a.ServerURLs[server.Name]; url != "" && server.State == "complied" {
					order.Complied = append(order.Complied, url)
				}
			}
			return order, report.ID
		}
		if !a.rest(ctx, 100*time.Millisecond) {
			a.Recorder.Incident("%s was never taken down: %v", name, err)
			return order, 0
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

// anyOrdered returns the name of a file that is taken down, will be or was, or "".
func (a *actor) anyOrdered() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.ordered) == 0 {
		return ""
	}
	return a.ordered[a.IntN(len(a.ordered))]
}

// readWithdrawn asks for two such files, since about half of them are lifted.
func (w *watcher) readWithdrawn(ctx context.Context, version uint64) {
	for range 2 {
		if name := w.anyOrdered(); name != "" {
			w.file(ctx, version, name, false)
		}
	}
}

// auditTakedowns waits for a server to refuse each file whose order is in force.
func (a *actor) auditTakedowns(ctx context.Context, server string, head uint64) {
	w := a.watcher(server)
	defer w.http.CloseIdleConnections()
	for name := range a.Withdrawn() {
		if path.Dir(name) == stagedDir { // it is in no version
			continue
		}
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
