package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// Taggers go on to a new name every tagEvery, and meanwhile keep trying it for newer versions.
const tagEvery = 2 * time.Second

// tags are the names that have been acknowledged.
type tags struct {
	mu      sync.Mutex
	made    []history.Tagging
	deleted []string
}

// live returns those that nobody has begun to delete.
func (t *tags) live() []history.Tagging {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(t.made), func(tag history.Tagging) bool { return slices.Contains(t.deleted, tag.Name) })
}

// keptByTag reports whether a server is not to let a version expire.
func (w *Workload) keptByTag(server string, version uint64) bool {
	return w.Recorder.KeepsTags(server) && slices.ContainsFunc(w.tags.live(), func(tag history.Tagging) bool { return tag.Version == version })
}

// tagVersions tags the newest version, or an earlier one that may be expiring.
func (a *actor) tagVersions(ctx context.Context, deletes bool) {
	var seen []uint64
	for a.carryOn(ctx, tagEvery/2) {
		seen = append(seen, a.Acked())
		act := history.Tagging{Name: fmt.Sprint("tag-", int(a.Recorder.Now()/tagEvery)), Version: seen[len(seen)-1-a.IntN(min(len(seen), 5))]}
		if a.tag(ctx, act) && deletes && a.IntN(3) == 0 {
			a.rest(ctx, tagEvery/4)
			a.tag(ctx, history.Tagging{Name: act.Name, Delete: true})
			a.tag(ctx, history.Tagging{Name: act.Name, Version: a.Acked()})
		}
	}
}

// tag makes or deletes one, and reports whether it did.
func (a *actor) tag(ctx context.Context, act history.Tagging) bool {
	args := []string{"tag", act.Name, fmt.Sprint(act.Version)}
	if act.Delete {
		args = []string{"tag", "--delete", act.Name}
	}
	v := a.persist(ctx, nil, args...)
	act.Span, act.Outcome, act.Error = v.span, v.outcome, v.failure
	a.Recorder.Tagging(act)
	a.tags.mu.Lock()
	defer a.tags.mu.Unlock()
	if act.Delete {
		a.tags.deleted = append(a.tags.deleted, act.Name)
	} else if act.Outcome == history.OK {
		a.tags.made = append(a.tags.made, act)
	}
	return act.Outcome == history.OK
}

// anyTag returns a name that has been acknowledged, or "".
func (a *actor) anyTag() string {
	a.tags.mu.Lock()
	defer a.tags.mu.Unlock()
	if len(a.tags.made) == 0 {
		return ""
	}
	return a.tags.made[a.IntN(len(a.tags.made))].Name
}

// readTags keeps reading tagged versions from a server.
func (a *actor) readTags(ctx context.Context, server string) {
	w := a.watcher(server)
	defer w.http.CloseIdleConnections()
	for a.rest(ctx, 250*time.Millisecond) {
		if name := a.anyTag(); name != "" {
			a.Recorder.Read(w.tagged(ctx, name))
		}
	}
}

// tagged reads a file that every version has, by a tag.
func (w *watcher) tagged(ctx context.Context, tag string) history.Read {
	name := []string{indexPath, editedPath(w.IntN(keptFiles))}[w.IntN(2)]
	if w.Recorder.Drill != "" {
		name = firstEntry
	}
	read := history.Read{Ask: history.Named, Tag: tag}
	if body, got := w.get(ctx, &read, fmt.Sprintf("/v/%s/%s", tag, w.inFolder(name)), ""); got != nil {
		read.Version = number(got.Get("Slipway-Version"))
		read.Files = history.Files{name: history.Digest(body)}
	}
	return read
}

// auditTags gives a server that keeps tagged versions some time to give each.
func (a *actor) auditTags(ctx context.Context, server string) {
	if !a.Recorder.KeepsTags(server) {
		return
	}
	w := a.watcher(server)
	defer w.http.CloseIdleConnections()
	deadline := time.Now().Add(a.Settle / 3) // a recovery may rightly have lost one
	for _, tag := range a.tags.live() {
		read := w.tagged(ctx, tag.Name)
		for read.Outcome != history.OK && time.Now().Before(deadline) && a.rest(ctx, 100*time.Millisecond) {
			a.Recorder.Read(read)
			read = w.tagged(ctx, tag.Name)
		}
		read.Final = true
		a.Recorder.Read(read)
	}
}
