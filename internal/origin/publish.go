package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/disk"
	"github.com/harborline/slipway/internal/origin/fence"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/possession"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/origin/succession"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// The publishService answers the first and the last call of a publish. Those
// between them are the [uploadService]'s.
type publishService struct {
	config       Config
	spoolDir     string
	gateway      *gateway
	fence        *fence.Fence
	succession   *succession.Succession
	activity     *activity
	replica      *replica
	members      *peer.Membership
	replicator   *replication.Leader
	checker      *filecheck.Checker
	stageChecker *stageChecker
	stagedSums   stagedSums
	tagOnly      tagOnlyContent
	possession   *possession.Tracker
	compressors  *sync.Pool // of *object.Compressor
	calls        perPublisher
	turns        perPublisher // awaited or in use, so that one key can't fill the sequencer's queue
}

// probeHold is how long a caller that looks for the leader is kept waiting for an election to end.
const probeHold = 600 * time.Millisecond

// answerProbe fails unless this node leads. A farm that was refused at once would keep the voters busy with asking again.
func (s *publishService) answerProbe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeHold)
	defer cancel()
	for {
		_, led := s.members.RemoteLeader()
		if led || s.gateway.leader.Load() != nil || !s.members.Status().Proven {
			return s.withLeaderID(s.gateway.checkLeads())
		}
		if !delay.For(ctx, probeHold/100) {
			return s.fence.WithDoubt(s.withLeaderID(s.gateway.checkLeads()))
		}
	}
}

// withLeaderID adds the leader's ID to an error that names its address.
func (s *publishService) withLeaderID(err error) error {
	leader := s.gateway.raft.Status().Leader
	if retry, ok := errors.AsType[*control.RetryError](err); ok && retry.Leader != "" && retry.Leader == peer.ToPublic(leader).Address {
		retry.LeaderID = strconv.FormatUint(leader.ID, 10)
	}
	return err
}

// leads serves [control.Leads], with what a publisher needs to confirm its leader.
func (s *publishService) leads(ctx context.Context, _ control.Caller, _ control.None) (control.Leadership, error) {
	err := s.answerProbe(ctx)
	status := s.gateway.raft.Status()
	keys := s.replica.keys()
	reply := control.Leadership{Epoch: keys.Latest().Epoch()}
	if err := s.fence.CheckInTouch(); err != nil {
		reply.CutOff = err.Error()
	}
	for _, member := range status.Members {
		if !member.Voter {
			reply.Joining++
		}
	}
	if soleVoter := len(status.Members)-reply.Joining == 1; soleVoter && reply.Epoch > 0 {
		reply.Recovered, reply.KeyList = true, keys.Note(keys.Seq())
	}
	return reply, err
}

// begin serves [control.BeginNamed]. It gives the publisher a request ID and the head.
func (s *publishService) begin(ctx context.Context, from control.Caller, opening control.Opening) (control.Ticket, error) {
	if err := s.answerProbe(ctx); err != nil {
		return control.Ticket{}, err
	}
	if from.Role == credential.Registrar { // which, like the admin, first makes sure that no recovery has left this node behind
		grant, err := s.gateway.admitConfirmed(ctx, from, control.MayGrantMirrors)
		ticket, _ := s.newTicket(ctx, from, grant, control.Opening{}) // it won't publish
		return ticket, err
	}
	if opening.Quick && s.replicator.QuorumIsFar() && s.succession.QuorumHasRoom() {
		_, grant, err := s.gateway.admit(ctx, from, control.MayAdd)
		if err != nil {
			return control.Ticket{}, err
		}
		ticket, refusal := s.newTicket(ctx, from, grant, opening)
		if refusal == nil && !ticket.NameUsed && ticket.Version > 0 { // anything else is an answer, which only a confirmed leader may give
			ticket.Unconfirmed = true
			return ticket, nil
		}
	}
	grant, err := s.gateway.admitConfirmed(ctx, from, control.MayAdd)
	if err != nil {
		return control.Ticket{}, err
	}
	return s.newTicket(ctx, from, grant, opening)
}

func (s *publishService) newTicket(ctx context.Context, from control.Caller, grant control.Grant, opening control.Opening) (control.Ticket, error) {
	ticket := control.Ticket{Publisher: grant.Name, Prefixes: grant.Prefixes, AddOnly: grant.AddOnly, Doubt: s.fence.Doubt(), Unfolds: true, Judges: true, Alone: s.hasAlwaysBeenAlone()}
	ticket.Lanes = s.lanesFor(opening)
	ticket.KeepsEmbargo = true
	s.replica.mu.RLock()
	current := s.replica.state
	ticket.ID = current.NewRequestID()
	if opening.Staged {
		ticket.ID = state.ForStage(ticket.ID)
	}
	ticket.Version = current.Head().Version
	ticket.Root = current.Head().Note
	ticket.StageMarks, ticket.Job = current.StageMarks, current.SharedName(from.Identity, opening.Name, nil)
	ticket.Lapses = current.Lapses
	ticket.KeySeq = current.Chain().Seq()
	refusal := current.MayPublish(from.Identity)
	s.replica.mu.RUnlock()
	// The request is new, so only its name can have been decided.
	past := s.replica.findRequest(ctx, from.Identity, ticket.ID, opening.Name)
	earlier, used := s.replica.recall(ctx, from.Name, opening.Name, past.Result), past.decided
	if ticket.NameUsed = used; used && earlier.Err == nil {
		ticket.Named = &control.Outcome{Version: earlier.Outcome.Version, Made: earlier.Outcome.Made, Staged: earlier.Outcome.Staged}
	}
	return ticket, refusal
}

// UnreadObject is logged when a publish needs what the store should have, and can't read.
const UnreadObject = "a publish waits for an object to be repaired"

// publish serves [control.Client.Publish]. The body is the stream of changes, and
// the objects that they name have been uploaded. [publication.run] does the work.
func (s *publishService) publish(ctx context.Context, from control.Caller, request control.Request, body io.Reader) (control.Outcome, error) {
	sent := reading{request.Sent, time.Now()}
	s.fence.Observe(request.KeyList)
	leader, grant, err := s.gateway.admit(ctx, from, control.MayAdd)
	if err != nil {
		return control.Outcome{}, err
	}
	if err := s.checkRequest(request); err != nil {
		return control.Outcome{}, err
	}
	if err := s.checkSeen(ctx, request.Seen, request.KeyList); err != nil {
		return control.Outcome{}, err
	}

	ctx, cancel := leader.bind(ctx)
	defer cancel()
	stopReporting := s.activity.reportTo(from)
	defer stopReporting()
	slot := s.calls.slotFor(from.Identity, request.Stage != "")
	if err := slot.take(ctx); err != nil {
		return control.Outcome{}, s.gateway.redirect(errNotLeader) // or the caller has gone
	}
	defer slot.release()
	upload := lease.UploadName(from.Identity, request.ID)
	pause := s.replica.leases.Use(upload)
	defer pause()
	defer leader.uploads.remove(upload)

	if request.Revert != 0 {
		request.Undoes = fmt.Sprint("of ", request.Revert)
	}
	p := &publication{
		publishService: s, Request: request, by: from.Identity, grant: grant,
		upload: upload, leader: leader, sent: sent, slot: slot, unfilled: map[string]uint64{},
	}
	p.draft = &draft{publication: p}
	defer p.close()
	result := p.run(ctx, body)

	if commit.IsDamaged(result.Err) { // the publisher only tries again
		s.replica.log.Warn(UnreadObject, "publisher", from.Name, "cause", result.Err)
	}
	_, refused := errors.AsType[control.Decided](result.Err)
	_, redirected := errors.AsType[*control.RetryError](result.Err)
	deposed := leader.ctx.Err() != nil
	switch {
	case result.Landed || refused || (request.DryRun && !disk.IsFault(result.Err)): // no retry will want the upload
		s.replica.leases.Drop(upload)
	case result.Err != nil && !redirected && deposed:
		result.Err = s.gateway.redirect(errors.New("this node no longer leads"))
	default:
		result.Err = s.succession.OnUploadError(ctx, upload, result.Err)
	}
	if result.Landed {
		leader.placement.note(request.Nearest, time.Now())
	}
	if result.Outcome.Made && !result.Outcome.Repeated && request.Stage == "" {
		leader.register.Published(result.Outcome.Version, time.Now())
		brief, stop := context.WithTimeout(ctx, time.Second)
		defer stop()
		_ = s.gateway.restoreRepublished(brief) // the leader's loop tries again, and reports
	}
	return result.Outcome, result.Err
}

// arePublic serves [control.Client.Unpublished]. It tells no more than the public port does.
func (s *publishService) arePublic(ctx context.Context, from control.Caller, read func() ([]object.ID, error)) (public []bool, _ error) {
	if _, _, err := s.gateway.admit(ctx, from, control.MayAdd); err != nil {
		return nil, err
	}
	endCall, err := s.calls.acquire(ctx, from.Identity)
	if err != nil {
		return nil, err
	}
	defer endCall()
	ids, err := read()
	if err != nil {
		return nil, err
	}
	defer s.activity.reportTo(from)()
	defer s.activity.begin()()
	tagOnly, err := s.tagOnly.among(ctx, s.replica, ids)
	if err != nil {
		return nil, err
	}
	for i, id := range ids {
		public = append(public, s.replica.store.IsPublic(id) && !tagOnly[i])
	}
	return public, nil
}

// checkRequest refuses a request that the log could not record.
func (s *publishService) checkRequest(r control.Request) error {
	sample := trust.Root{Repository: s.config.Repo.Name, Version: 1, Message: r.Message}
	err := errors.Join(state.CheckRequestID(r.ID), sample.Validate(), checkStageRequest(r))
	if r.Scope != "" {
		err = errors.Join(err, manifest.CheckPath(string(r.Scope)))
	}
	if len(r.Undoes) > control.MaxName {
		err = errors.Join(err, errors.New("what it undoes is too long to record"))
	}
	if len(r.Nearest) > control.MaxName {
		err = errors.Join(err, errors.New("the name of its nearest node is too long"))
	}
	if len(r.Name) > control.MaxName {
		err = errors.Join(err, fmt.Errorf("the publish's id is %d bytes long; the limit is %d", len(r.Name), control.MaxName))
	}
	if err != nil {
		return fail.As(fail.ErrUsage, "%w", err)
	}
	return nil
}

// checkSeen looks for lost data, given the newest signed root and key list that a
// publisher has seen.
//
// Either halts all publishing if the origin can verify it but lacks it. A root under a
// key that the origin doesn't know could be forged, so alone it stops only this publisher.
func (s *publishService) checkSeen(ctx context.Context, seen, keyList []byte) error {
	if err := s.gateway.haltIfLost(ctx, evidence{root: seen, keyList: keyList}); err != nil {
		return err
	}
	if err := s.replica.checkKeysNotLost(); err != nil {
		return err
	}
	root, err := trust.ParseRoot(seen)
	if err != nil || root.Version <= s.replica.head().Version {
		return nil //nolint:nilerr // a publisher need not have seen any
	}
	if err := s.gateway.confirm(ctx); err != nil {
		return err
	}
	if _, err := s.replica.keys().OpenRoot(seen); errors.Is(err, trust.ErrUnknownKey) {
		return fmt.Errorf("this publisher has seen version %d, under a key that the origin lacks (its head is %d), "+
			"so the origin has lost data; run slipway recover", root.Version, s.replica.head().Version)
	}
	return nil
}
