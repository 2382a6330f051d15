package fence

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	// fleetKey holds the names in [witnesses.fleet], in the store's metadata.
	fleetKey = "fence/fleet"
	// stoppedKey holds [Fence.Stopped] there.
	stoppedKey = "fence/stopped"
	// staleFor is how long after a pause a node's idea of who is in touch may be from before that.
	staleFor = 5 * time.Second
)

// witnesses has the facts that make up an [absence].
type witnesses struct {
	mu sync.Mutex
	// allInTouch is when no member was last seen to be absent, or zero.
	allInTouch time.Time
	members    []uint64 // at that time
	// fleet doesn't follow the list down while a voter is absent, since a leader that is cut off soon lists nobody.
	fleet     []string
	checkedIn map[string]time.Time
	leaving   map[string]bool // by their last check-in
	saved     []string        // under stoppedKey
}

func (w *witnesses) absence() absence {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	a := absence{age: math.MaxInt64}
	if !w.allInTouch.IsZero() {
		a.age = now.Sub(w.allInTouch)
	}
	for _, name := range w.fleet {
		if w.leaving[name] { // its silence is no sign of a cut
			continue
		}
		a.fleet++
		if now.Sub(w.checkedIn[name]) < witnessLife {
			a.witnesses++
		}
	}
	return a
}

// NoteCheckIn counts a mirror as a witness, unless it says that it is stopping. Any key list that it brings must have been observed.
func (f *Fence) NoteCheckIn(mirror string, leaving bool) {
	w := &f.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	w.checkedIn[mirror], w.leaving[mirror] = time.Now(), leaving
}

// Stopped returns the mirrors of the fleet that have said that they are stopping. Only the leader hears that.
func (f *Fence) Stopped() []string {
	w := &f.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.fleet), func(name string) bool { return !w.leaving[name] })
}

// SetStopped takes the leader's [Fence.Stopped], in case this node leads next.
func (f *Fence) SetStopped(mirrors []string) {
	w := &f.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.leaving)
	for _, name := range mirrors {
		w.leaving[name] = true
	}
}

func (f *Fence) loadWitnesses() {
	w := &f.witnesses
	w.checkedIn, w.leaving = map[string]time.Time{}, map[string]bool{}
	data, _ := f.node.Store.Meta(fleetKey) // the store is open
	_ = json.Unmarshal(data, &w.fleet)     // there is none before a mirror is listed
	data, _ = f.node.Store.Meta(stoppedKey)
	_ = json.Unmarshal(data, &w.saved)
	f.SetStopped(w.saved)
}

// trackWitnesses follows the members and the mirror list, until ctx ends.
func (f *Fence) trackWitnesses(ctx context.Context) {
	var woke time.Time
	for last := time.Now(); delay.For(ctx, askWhileAbsent); last = time.Now() {
		if time.Since(last) > staleFor {
			woke = time.Now()
		}
		if time.Since(woke) < staleFor || len(f.node.Members.Status().Members) == 0 {
			continue
		}
		if !f.MissesMember() {
			f.witnesses.noteContact(f.node.Members.Status().Members, time.Now())
		}
		f.updateFleet()
		f.saveStopped()
	}
}

func (f *Fence) saveStopped() {
	stopped := f.Stopped()
	data, _ := json.Marshal(stopped) // strings can't fail
	if !slices.Equal(stopped, f.witnesses.saved) && f.node.Store.SetMetaLazily(stoppedKey, data) == nil {
		f.witnesses.saved = stopped // only this goroutine changes it
	}
}

func (f *Fence) updateFleet() {
	if !f.node.Founded() { // so the grants are not known yet
		return
	}
	w := &f.witnesses
	names := map[string]bool{}
	if f.absentVoter() != "" {
		for _, name := range w.fleet { // only this goroutine changes it
			names[name] = true
		}
	}
	for _, m := range f.node.Board.State().Mirrors.Mirrors {
		names[m.Name] = true
	}
	granted := f.node.GrantedMirrors()
	maps.DeleteFunc(names, func(name string, _ bool) bool { return !granted[name] })
	fleet := slices.Sorted(maps.Keys(names))
	if slices.Equal(fleet, w.fleet) {
		return
	}
	w.mu.Lock()
	w.fleet = fleet
	w.mu.Unlock()
	data, _ := json.Marshal(fleet)                 // strings can't fail
	_ = f.node.Store.SetMetaLazily(fleetKey, data) // the list stands in for it
}

// CheckInTouch fails if a voter is absent and too few mirrors witness that it hasn't been recovered.
func (f *Fence) CheckInTouch() error { return f.refuseIf(absence.looksLikeACut, "") }

// CheckMayPublish is [Fence.CheckInTouch] for a fleet that is too large to have died by chance.
func (f *Fence) CheckMayPublish() error {
	return f.refuseIf(absence.stopsPublishing, "publishing waits, since ")
}

func (f *Fence) refuseIf(applies func(absence) bool, lead string) error {
	voter := f.absentVoter()
	if voter == "" {
		return nil
	}
	a := f.witnesses.absence()
	if !applies(a) {
		return nil
	}
	return &control.RetryError{Reason: fmt.Sprintf("%s%s and %d of %d mirrors are out of reach, and the origin may have been recovered there: "+
		`mend the network or, if it has not been, revoke the mirrors that are gone, or run "slipway member remove %[2]s"`, lead, voter, a.fleet-a.witnesses, a.fleet)}
}

func (f *Fence) absentVoter() (address string) {
	for _, m := range f.node.Members.Status().Members {
		if m.Voter && !m.Reachable {
			return peer.ToPublic(m.Member).Address
		}
	}
	return ""
}
