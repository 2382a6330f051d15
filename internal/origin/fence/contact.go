package fence

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A node that starts beside an absent member can't tell how long that has been gone. If it
// then leads, every publisher would wait for that member. So it asks the nodes that have run on.

// ContactCall asks a member when it was last in touch with all the others.
const ContactCall control.Call[control.None, Contact] = "/v1/peer/contact"

// A Contact is a moment at which a node missed no member.
type Contact struct {
	Members []uint64      `json:"members"` // none if there has been no such moment
	Age     time.Duration `json:"age"`
}

// ServeContact answers a [ContactCall].
func (f *Fence) ServeContact(context.Context, control.Caller, control.None) (Contact, error) {
	w := &f.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	return Contact{Members: w.members, Age: time.Since(w.allInTouch)}, nil
}

// noteContact keeps the latest moment at which some members were all in touch.
func (w *witnesses) noteContact(members []consensus.MemberStatus, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if at.After(w.allInTouch) {
		w.allInTouch, w.members = at, nil
		for _, m := range members {
			w.members = append(w.members, m.ID)
		}
	}
}

func (w *witnesses) knowsOfContact() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.allInTouch.IsZero()
}

// askAboutContact returns once this node knows of any [Contact], or ctx has ended.
func (f *Fence) askAboutContact(ctx context.Context) {
	isOther := func(m consensus.MemberStatus) bool { return m.Reachable && m.ID != f.node.Members.Self }
	for wait := time.Duration(0); delay.For(ctx, wait) && !f.witnesses.knowsOfContact(); wait = askWhileAbsent {
		members := f.node.Members.Await(ctx, func(s consensus.Status) bool { return slices.ContainsFunc(s.Members, isOther) }).Members
		for _, m := range members {
			if isOther(m) && !f.witnesses.knowsOfContact() {
				f.takeContact(ctx, m.Member, members)
			}
		}
	}
}

// takeContact believes a member only about the same members, since one on an old disk may know of fewer.
func (f *Fence) takeContact(ctx context.Context, from consensus.Member, members []consensus.MemberStatus) {
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	asked := time.Now()
	contact, err := ContactCall.Do(ctx, f.node.Peers.Control(from), control.None{})
	leftOut := func(m consensus.MemberStatus) bool { return !slices.Contains(contact.Members, m.ID) }
	if err == nil && !slices.ContainsFunc(members, leftOut) {
		f.witnesses.noteContact(members, asked.Add(-contact.Age))
	}
}
