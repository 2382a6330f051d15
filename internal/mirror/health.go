package mirror

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
)

// activity is something that a mirror keeps doing, and that can go wrong.
type activity int

const (
	listening activity = iota
	syncing
	storing
	keepingUp
	checkingIn
	beingListed
	owningKey
	cleanUp
	erasing
	checkpointing
	keepingTags
	hooking
	savingMissed
	showingWarrants
	activities
)

// problemTexts gives the log messages for each activity's failure and recovery. A failure is
// logged only once it has lasted for grace, so that elections and restarts are not.
var problemTexts = [activities]struct {
	failing, recovered string
	grace              time.Duration
}{
	listening:       {"no source can be reached, so newer versions may exist", "a source can be reached again", 5 * time.Second},
	syncing:         {"the next version can't be fetched", "syncing again", 5 * time.Second},
	storing:         {"syncing has stopped for want of disk space; serving goes on", "there is room on the disk again", 0},
	keepingUp:       {"this link can't keep up with the tree, so versions are skipped", "keeping up again", 0},
	checkingIn:      {"the origin isn't taking this mirror's reports, so clients may not be sent here", "the origin is taking reports again", 30 * time.Second},
	beingListed:     {"the origin doesn't list the advertised URL, so clients aren't sent here", "the origin lists the advertised URL", 5 * time.Second},
	owningKey:       {"another mirror reports under the same key, so the origin takes the two for one", "no other mirror has used this key for an hour", 0},
	keepingTags:     {"a tagged version can't be fetched", "all tagged versions are held", 0},
	hooking:         {"the on_switch command fails, and is being tried again", "the on_switch command has succeeded", 0},
	savingMissed:    {"what may be the last copy of a version can't be saved", "it has been saved", 0},
	showingWarrants: {"the origin lacks a takedown or a revocation that this mirror has, and can't be told", "the origin has been told", 30 * time.Second},
	cleanUp:         {"old versions can't be cleaned up", "cleaning up again", 0},
	erasing:         {"a file that was taken down can't be erased", "it has been erased", 0},
	checkpointing:   {"the newest checkpoint can't be fetched, so a recovery from this mirror would miss changes", "the checkpoint has been fetched", 30 * time.Second},
}

// health is what a mirror says of itself. It logs each problem once when it
// begins and once when it ends.
type health struct {
	log *slog.Logger

	mu       sync.Mutex
	problems [activities]problem
	progress *wire.Progress // nil unless catching up
}

type problem struct {
	cause  error
	since  time.Time
	logged bool
}

// report notes the latest outcome of an activity.
func (h *health) report(a activity, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := &h.problems[a]
	words := problemTexts[a]
	if err == nil {
		if p.logged {
			h.log.Info(words.recovered)
		}
		*p = problem{}
		return
	}
	if p.cause == nil {
		p.since = time.Now()
	}
	p.cause = err
	if !p.logged && time.Since(p.since) >= words.grace {
		p.logged = true
		h.log.Warn(words.failing, "cause", err)
	}
}

// failing reports whether the latest outcome of any of the activities was an error.
func (h *health) failing(among ...activity) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(among, func(a activity) bool { return h.problems[a].cause != nil })
}

// first describes the first of the activities that has a problem, if any has.
func (h *health) first(among ...activity) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, a := range among {
		if h.problems[a].logged {
			return h.describe(a)
		}
	}
	return ""
}

func (h *health) describe(a activity) string { return a.failing(h.problems[a].cause) }

func (a activity) failing(cause error) string {
	return fmt.Sprintf("%s: %v", problemTexts[a].failing, cause)
}

// reportSync sorts the outcome of a sync into want of space and other trouble.
func (h *health) reportSync(err error) {
	if errors.Is(err, store.ErrFull) {
		h.report(storing, err)
		h.report(syncing, nil)
		return
	}
	h.report(storing, nil)
	h.report(syncing, err)
}

func (h *health) setProgress(p *wire.Progress) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.progress = p
}

func (h *health) status() wire.Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	status := wire.Status{DiskFull: h.problems[storing].logged}
	if h.progress != nil {
		status.Progress = new(*h.progress)
		status.Progress.CannotKeepUp = h.problems[keepingUp].logged
	}
	for a, p := range h.problems {
		if p.logged {
			status.Problems = append(status.Problems, h.describe(activity(a)))
		}
	}
	return status
}
