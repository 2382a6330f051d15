package state

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// maxStampLead is how many seconds a stamp may be beyond both the clock and the head's. Stamps never fall.
const maxStampLead = 3600

// NextStamp returns a stamp of its own for a version made at Unix time now.
func NextStamp(head trust.Root, now int64) int64 { return max(now, head.Stamp+1) }

// Decision is the leader's answer to a request that it need not work out: one that has been
// decided, or one that was begun before a recovery. The latter was read against a head that may
// be lost, and [control.ErrIncomplete] has its publisher settle it and begin again. Shared is from [State.SharedName].
func (s *State) Decision(by credential.Identity, id, name string, shared ...string) (_ Result, known bool) {
	result, known := s.decision(by, id, name, shared...)
	if !known && !strings.HasSuffix(id, s.epochSuffix()) {
		return Result{Err: fail.As(control.ErrIncomplete, "the origin has been recovered since this publish began")}, true
	}
	return result, known
}

// decision returns what became of a request, or of an earlier one with its
// name. A request that it doesn't know is still open.
func (s *State) decision(by credential.Identity, id, name string, shared ...string) (_ Result, known bool) {
	r, repeated, err := s.find(by, id, name, shared...)
	switch {
	case err != nil:
		return Result{Err: err}, true
	case r == nil:
		return Result{}, false
	}
	return s.resultOf(r, repeated), true
}

func (s *State) resultOf(r *decision, repeated bool) Result {
	if r.Refusal != nil {
		return Result{Err: control.Decided{Err: r.Refusal.Err()}}
	}
	root, _ := s.Root(r.Version)
	outcome := r.Counts.Outcome(root)
	outcome.Version = r.Version
	outcome.Made = r.Made
	outcome.Repeated = repeated
	outcome.Staged = r.Staged
	outcome.LandedIn = r.LandedIn
	outcome.FromStage = r.FromStage
	return Result{Settlement: control.Settlement{Landed: true, Outcome: outcome}, Digest: r.Digest}
}

// publish applies the leader's verdict on a request. It checks again what may have
// changed since the leader looked: whether the request is decided, the head, and the
// publisher's grant. Every outcome but [ErrStale] is recorded, so a retry gets the same one.
func (s *State) publish(by credential.Identity, p Publish, now time.Time) Result {
	if result, known := s.decision(by, p.ID, p.Name, p.Shared); known {
		return result
	}
	head := s.Head()
	otherBasis := p.Basis != nil && *p.Basis != Basis{head.Tree, head.Stamp}
	otherOrders := p.Takedowns != s.takedowns.Serial || p.Patterns != len(s.checkpoint.Immutable())
	if p.Head != head.Version || otherBasis || otherOrders || s.missedOldID(by, p.ID, p.Name, p.Shared, p.Segments) || s.missedTakeOut(p.Landing) {
		return Result{Err: ErrStale}
	}
	err := cmp.Or(s.MayPublish(by), s.CheckLanding(p.Landing))
	switch {
	case err != nil:
	case p.Refusal != nil:
		err = p.Refusal.Err()
	case p.Next != nil && s.AtVersion7() && !now.IsZero() && p.Next.Stamp > max(now.Unix(), head.Stamp)+maxStampLead:
		err = fail.As(fail.ErrUnavailable, "nothing was published, because the origin's clock was set back meanwhile: run this again")
	case p.Next != nil:
		err = s.addVersion(by.Name, *p.Next)
	}
	if err != nil {
		s.Requests.refuse(by.Name, p.ID, err)
		return Result{Err: control.Decided{Err: err}}
	}
	landed := decision{Version: s.Head().Version, Made: p.Next != nil, Counts: p.Counts, Digest: p.Digest}
	if landed.Made && p.Digest != "" {
		s.Requests.noteRevert(p.Undoes, p.UndoesIn)
	}
	if landed.Made && p.Undoes != "" && s.AtVersion9() {
		s.unsigned.reverted = append(s.unsigned.reverted, revertedBy(landed.Version, p.Next.Paths)...)
	}
	if p.Landing != nil {
		s.land(*p.Landing)
		landed.FromStage = &p.Landing.StageRevision
	}
	s.noteLanded(by, p.ID, p.Name, landed, p.Shared)
	result, _ := s.decision(by, p.ID, "")
	return result
}

// MayPublish reports why a credential cannot publish now.
func (s *State) MayPublish(by credential.Identity) error {
	if _, err := s.Authorize(by, control.MayAdd); err != nil {
		return err
	}
	if s.Halt != "" {
		return errors.New(s.Halt)
	}
	return nil
}

// A run that has settled its own unanswered request may send it again, with a later key list.
var errWithdrawn = fail.As(fail.ErrUnavailable, "nothing was published, because the request went unanswered and was withdrawn: run this again")

// CheckSettle refuses to settle a request whose outcome a recovery may have lost, though it kept its version.
func (s *State) CheckSettle(by credential.Identity, id string) error {
	if _, known := s.decision(by, id, ""); known || epochOf(id) >= s.Requests.UnloggedBefore {
		return nil
	}
	return fail.As(control.ErrForgotten, "the origin was recovered without its whole log, so it no longer knows whether the request landed")
}

// settle returns a request's outcome, and refuses it for good if it has none yet.
func (s *State) settle(by credential.Identity, id string) Result {
	result, known := s.decision(by, id, "")
	if !known {
		s.Requests.refuse(by.Name, id, errWithdrawn)
	}
	if _, refused := errors.AsType[control.Decided](result.Err); refused {
		result.Err = nil
	}
	return result
}

// addVersion numbers and signs a draft, and makes it the head.
func (s *State) addVersion(publisher string, d Draft) error {
	head := s.Head()
	key := s.chain.Latest().Current()
	root := trust.Root{
		Repository: s.chain.Repository(), Version: max(head.Version+1, key.First),
		Tree: d.Tree, Size: d.Size, Count: d.Count, Stamp: d.Stamp, Retention: d.Retention,
		Publisher: publisher, Message: d.Message,
	}
	if head.Version > 0 {
		root.Parent = head.ID()
	}
	switch {
	case !s.Founded():
		return errors.New("the origin has no online key")
	case root.Version > key.Last:
		return fmt.Errorf("the online key's numbers end at %d: run slipway recover for a new range", key.Last)
	case root.Stamp < head.Stamp:
		return errors.New("a version's stamp can't be earlier than its parent's")
	}
	if err := s.checkRoomForPaths(checkpoint.PathRules{Tombstones: d.Tombstones, SuiteDates: d.SuiteDates}); err != nil {
		return err
	}
	signed, err := s.signer.SignRoot(root)
	if err != nil {
		return err
	}
	s.retain(signed)
	s.notePaths(d)
	return nil
}
