package fence

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// A majority that is cut off can't tell whether the rest is dead or has been recovered. But an admin
// recovers where the mirrors are. So while a voter is absent, nodes publish only if mirrors
// have lately told them of no recovery. See journal/left-behind-lease.md.

const (
	witnessesKey = "witnesses"
	maxWitnesses = 16
	// leaseTime rides out a mirror's restart, and is less than an admin needs to decide on a recovery.
	leaseTime = 30 * time.Second
	// renewEvery is for a lease that holds. One that has run out is tried for every askWhileAbsent.
	renewEvery = 5 * time.Second
)

// A lease is when the voters were all in touch, or half of the witnesses answered.
type lease struct {
	Renewed time.Time `json:"renewed"`
	// Witnesses are the URLs of mirrors that were listed then, by name. A leader that is cut off soon lists none.
	Witnesses map[string]string `json:"witnesses"`
}

func (l *lease) age() time.Duration { return time.Since(l.Renewed).Abs() }

func (f *Fence) loadLease() {
	saved := new(lease)
	data, _ := f.node.Store.Meta(witnessesKey) // the store is open
	_ = json.Unmarshal(data, saved)            // there is none before a mirror is listed
	f.lease.Store(saved)
}

// CheckLease says why this node may not publish, if it may have been cut off and replaced.
func (f *Fence) CheckLease() error {
	held, absent := f.lease.Load(), f.absentVoter()
	if absent == "" || len(held.Witnesses) == 0 || held.age() < leaseTime {
		return nil
	}
	return &control.RetryError{Reason: fmt.Sprintf("publishing waits, since %s and most mirrors are out of reach, and the origin may have been recovered there: "+
		`mend the network or, if it has not been, revoke the mirrors that are gone, or run "slipway member remove %[1]s"`, absent)}
}

func (f *Fence) absentVoter() (address string) {
	for _, m := range f.node.Members.Status().Members {
		if m.Voter && !m.Reachable {
			return peer.ToPublic(m.Member).Address
		}
	}
	return ""
}

// keepLease renews the lease whenever it can, until ctx ends.
func (f *Fence) keepLease(ctx context.Context) {
	for ; ctx.Err() == nil; delay.For(ctx, askWhileAbsent) {
		held := f.lease.Load()
		next := &lease{Renewed: time.Now(), Witnesses: f.pickWitnesses()}
		fresh := held.age() < renewEvery && len(next.Witnesses) <= len(held.Witnesses)
		if fresh || len(f.node.Members.Status().Members) == 0 {
			continue
		}
		if f.absentVoter() != "" && !f.halfAnswer(ctx, f.locate(held.Witnesses)) {
			continue
		}
		f.setLease(next)
	}
}

func (f *Fence) setLease(next *lease) {
	if held := f.lease.Swap(next); len(held.Witnesses)+len(next.Witnesses) > 0 {
		data, _ := json.Marshal(next)                // a time and strings can't fail
		_ = f.node.Store.SetMeta(witnessesKey, data) // saved again at the next renewal
	}
}

// A SharedLease is a leader's lease, as it tells its followers. Only it hears of mirrors that stop.
type SharedLease struct {
	Age       time.Duration     `json:"age"`
	Witnesses map[string]string `json:"witnesses,omitempty"`
}

// ShareLease returns this node's lease, or nil if that has run out.
func (f *Fence) ShareLease() *SharedLease {
	held := f.lease.Load()
	if held.age() >= leaseTime {
		return nil
	}
	return &SharedLease{Age: held.age(), Witnesses: held.Witnesses}
}

// AdoptLease takes the lease that the leader gave when asked, if it has renewed since this node failed to.
func (f *Fence) AdoptLease(shared *SharedLease, asked time.Time) {
	if shared == nil {
		return
	}
	if next := (&lease{Renewed: asked.Add(-shared.Age), Witnesses: shared.Witnesses}); next.age()+renewEvery < f.lease.Load().age() {
		f.setLease(next)
	}
}

func (f *Fence) pickWitnesses() map[string]string {
	urls := map[string]string{}
	listed := f.node.Board.State().Mirrors.Mirrors
	for _, i := range rand.Perm(len(listed))[:min(len(listed), maxWitnesses)] {
		urls[listed[i].Name] = listed[i].URL
	}
	return urls
}

// NoteCheckIn records whether a mirror has said that it is stopping. Its silence is then no sign of a cut.
func (f *Fence) NoteCheckIn(mirror string, leaving bool) { f.leaving.Store(mirror, leaving) }

// locate returns the present URLs of the witnesses, less those that have been revoked or have said that they are stopping.
func (f *Fence) locate(witnesses map[string]string) (urls []string) {
	granted, listed := f.node.GrantedMirrors(), map[string]string{}
	for _, m := range f.node.Board.State().Mirrors.Mirrors {
		listed[m.Name] = m.URL
	}
	for name, url := range witnesses {
		if leaving, _ := f.leaving.Load(name); granted[name] && leaving != true {
			urls = append(urls, cmp.Or(listed[name], url))
		}
	}
	return urls
}

// halfAnswer reports whether that many have said whether they have a later key list.
func (f *Fence) halfAnswer(ctx context.Context, witnesses []string) bool {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	client := f.node.Peers.Public(f.MemberURLs())
	defer client.CloseIdleConnections()
	next := f.node.Keys().Seq() + 1
	var answered atomic.Int64
	var asking sync.WaitGroup
	for _, url := range witnesses {
		asking.Go(func() {
			note, err := wire.NewClient(url, client).KeyListOrFence(ctx, next)
			f.Observe(note)
			if err == nil || errors.Is(err, fail.ErrNotFound) {
				answered.Add(1)
			}
		})
	}
	asking.Wait()
	return 2*int(answered.Load()) >= len(witnesses)
}
