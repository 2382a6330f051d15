// Package succession moves the lead away from a node that can't take publishes.
package succession

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/disk"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	// roomCall asks a member how many bytes its disk can take.
	roomCall control.Call[control.None, uint64] = "/v1/peer/room"
	// fitCall asks a member whether it has room, and is in touch with a majority that has.
	fitCall control.Call[control.None, bool] = "/v1/peer/fit"
	// fastCall asks a member whether it has room on a disk that answers promptly.
	fastCall control.Call[control.None, bool] = "/v1/peer/fast"

	// roomWithCall is roomCall that adds what the member already holds of an upload.
	roomWithCall control.Call[string, uint64] = "/v1/peer/room-with"

	// ReviewEvery is how often a leader asks whether it should step down.
	ReviewEvery = 250 * time.Millisecond
	// ReviewTimeout is how long a review waits for any one round of answers.
	ReviewTimeout = time.Second
	// spareRoom is what a successor needs beyond the upload that failed.
	spareRoom = 4 << 20
	// AmpleRoom is more than a disk is likely to lose between two reviews.
	AmpleRoom = 512 << 20
)

// A Succession decides that for one node, and answers the others.
//
// Raft is content with any leader that a majority hears, but publishing needs a
// majority with room on working disks. A leader steps down if its own disk fails,
// hangs or crawls, or if it is in touch with no such majority. It does so only when others
// say that they would do better, so the lead doesn't go round and round.
type Succession struct {
	Raft     *consensus.Node
	Members  *peer.Membership
	Peers    *peer.Clients
	Redirect func(error) error // sends a caller to the new leader
	// AfterFailure is how long a failed upload makes the disk count as full.
	AfterFailure time.Duration
	Running      context.Context // ends when the node stops
	Log          *slog.Logger

	Disk   *disk.Health
	Leases *lease.Table
	// CPUShare is the function of that name, and StarvedMoves limits the handovers that it causes.
	CPUShare     func(time.Duration) float64
	StarvedMoves *rate.Limiter

	short      atomic.Bool // the last review found no majority with room
	lackedRoom sync.Map    // of bool, by *control.Client: what each member's last answer came to
	nearlyFull sync.Map    // of bool, likewise
}

// WatchDisk steps down while the disk is hung, failing or slow, until ctx ends. It runs on
// every node, since one whose store hangs can be elected and never take up the leader's duties.
func (s *Succession) WatchDisk(ctx context.Context) {
	s.Disk.BeforeLongRecount(func(ctx context.Context) {
		if s.Raft.Status().Leading && s.stepDown(ctx, disk.ErrRecounting, roomFor(0)) {
			delay.For(ctx, ReviewEvery) // for the calls under way to leave the store
		}
	})
	delay.Every(ctx, ReviewEvery, func() {
		switch problem := s.Disk.Problem(); {
		case errors.Is(problem, disk.ErrSlow):
			s.stepDown(ctx, problem, agrees(fastCall))
		case problem != nil:
			s.stepDown(ctx, problem, roomFor(0))
		}
	})
}

// OnUploadError returns what to tell the caller after a call for the named upload ended with
// err. If that is the disk's fault and other members could do the work, it sends the caller to them.
func (s *Succession) OnUploadError(ctx context.Context, upload string, err error) error {
	if disk.IsDamagedIndex(err) { // if the rebuild is long or fails, watchDisk steps down
		return commit.Damaged(err)
	}
	if !disk.IsFault(err) {
		return err
	}
	s.Disk.NoteUploadFailure()
	own, received := s.Leases.Charged(upload)
	free, _ := s.Disk.Free() // a disk that can't say has none
	s.Leases.Evict(upload)
	absent := s.absentVoters() // before the poll, which one that comes up meanwhile would miss
	// So an upload that fits nowhere is refused, and deposes nobody.
	hasMoreRoom := func(ctx context.Context, member *control.Client) bool {
		room, err := roomWithCall.Do(ctx, member, upload)
		return (err == nil && room > withMargin(own+free)) || roomFor(received)(ctx, member)
	}
	if s.stepDown(ctx, err, hasMoreRoom) {
		return s.Redirect(err)
	}
	// Those may only be restarting, and then the lead will move.
	if absent = max(absent, s.absentVoters()); absent > 0 && s.Poll(ctx, ReviewTimeout, max(0, s.Members.Majority()-absent), roomFor(received)) {
		return &control.RetryError{Reason: fmt.Sprintf("too few origin nodes can store it; node %d: %v", s.Members.Self, err)}
	}
	needed := s.Members.Majority()
	if !s.IsFull() {
		needed--
	}
	if !s.Members.SoleVoter() && !s.Poll(ctx, ReviewTimeout, needed, roomFor(0)) { // as a leader with room would say
		return fail.As(fail.ErrUnavailable, "too few origin nodes can store it; node %d: %v", s.Members.Self, err)
	}
	return err
}

func (s *Succession) absentVoters() (count int) {
	for _, m := range s.Raft.Status().Members {
		if m.Voter && !m.Proven {
			count++
		}
	}
	return count
}

// stepDown gives up the lead if a majority, without this node, say that they would
// do better. It reports whether this node no longer leads.
func (s *Succession) stepDown(ctx context.Context, why error, better MemberTest) bool {
	if s.Raft.Status().Leader.ID != s.Members.Self {
		return true
	}
	if !s.Poll(ctx, peer.Timeout, s.Members.Majority(), better) {
		return !s.Raft.Status().Leading // losing the lead cuts a caller's poll short
	}
	s.Log.Warn("giving up the lead, as this disk can't take publishes and the others' can", "error", why)
	s.Raft.Yield()
	return true
}

// Review gives up the lead if the members that this node is in touch with can't
// take publishes, and those of another node can.
func (s *Succession) Review(ctx context.Context) {
	short := !s.majorityHasRoom(ctx)
	s.short.Store(short && ctx.Err() == nil) // the end of a term cuts the poll short, and the next would begin with that answer
	if !s.short.Load() || !s.Poll(ctx, ReviewTimeout, 1, agrees(fitCall)) {
		return
	}
	// A disk or a link may have come back while the others were asked.
	if s.majorityHasRoom(ctx) || ctx.Err() != nil {
		return
	}
	s.Log.Warn("giving up the lead, as another node is in touch with a majority that has room and this one is not")
	s.Raft.Yield()
}

// QuorumHasRoom is majorityHasRoom as of the last review.
func (s *Succession) QuorumHasRoom() bool { return !s.short.Load() }

// QuorumHasAmpleRoom reports whether an entry may go ahead of its objects. One that no
// majority can store would block the log, and with it the expiry that could make room.
func (s *Succession) QuorumHasAmpleRoom() bool {
	ample := 1
	for _, m := range s.Members.Status().Members {
		if !m.Voter || !m.Reachable || m.ID == s.Members.Self {
			continue
		}
		if nearlyFull, _ := s.nearlyFull.Load(s.Peers.Control(m.Member)); nearlyFull != true {
			ample++
		}
	}
	return s.QuorumHasRoom() && ample >= s.Members.Majority()
}

// Handle adds the calls by which the other nodes ask about this one.
func (s *Succession) Handle(calls *http.ServeMux) {
	roomCall.Handle(calls, s.serveRoom)
	roomWithCall.Handle(calls, s.serveRoomWith)
	echoCall.Handle(calls, serveEcho)
	fitCall.Handle(calls, s.serveFit)
	fastCall.Handle(calls, s.serveFast)
	shareCall.Handle(calls, s.serveShare)
}

// CouldLead reports whether a member says that it could take publishes, on a fast disk.
func (s *Succession) CouldLead(ctx context.Context, m consensus.MemberStatus) bool {
	only := []consensus.MemberStatus{m}
	return s.pollAmong(ctx, only, ReviewTimeout, 1, agrees(fitCall)) && s.pollAmong(ctx, only, ReviewTimeout, 1, agrees(fastCall))
}

// serveRoom answers a roomCall.
func (s *Succession) serveRoom(context.Context, control.Caller, control.None) (uint64, error) {
	return s.room()
}

// serveRoomWith answers a roomWithCall.
func (s *Succession) serveRoomWith(_ context.Context, _ control.Caller, upload string) (uint64, error) {
	room, err := s.room()
	if room == 0 {
		return 0, err
	}
	defer s.Leases.UseForLeader(upload)()
	held, _ := s.Leases.Charged(upload)
	return room + held, err
}

// serveFit answers a fitCall.
func (s *Succession) serveFit(ctx context.Context, _ control.Caller, _ control.None) (bool, error) {
	return s.hasRoom() && s.majorityHasRoom(ctx), nil
}

// serveFast answers a fastCall.
func (s *Succession) serveFast(context.Context, control.Caller, control.None) (bool, error) {
	return s.hasRoom() && s.Disk.Fast(), nil
}

// room is 0 for a moment after a failed upload. So if every disk is bad, the lead
// stays put for long enough that time is counted and versions expire.
func (s *Succession) room() (uint64, error) { return s.Disk.Room(s.AfterFailure) }

func (s *Succession) hasRoom() bool {
	room, err := s.room()
	return err == nil && room > spareRoom
}

// IsFull reports whether the disk answers, and has too little free to count as having room.
func (s *Succession) IsFull() bool {
	if s.Disk.Stalled() {
		return false
	}
	free, err := s.Disk.Free()
	return err == nil && free <= spareRoom
}

// majorityHasRoom reports whether this node and those that it both hears and can
// call include a majority with room.
func (s *Succession) majorityHasRoom(ctx context.Context) bool {
	needed := s.Members.Majority()
	if s.hasRoom() {
		needed--
	}
	status := s.Raft.Status()
	if status.Leading {
		status.Members = slices.DeleteFunc(status.Members, func(m consensus.MemberStatus) bool { return !m.Answering })
	}
	return s.pollAmong(ctx, status.Members, ReviewTimeout, needed, s.stillHasRoom)
}

// stillHasRoom takes a member at its last word if it is late with the answer, but replies to heartbeats.
// The link works then, and one end is merely busy. A change of leader would only make both busier.
func (s *Succession) stillHasRoom(ctx context.Context, member *control.Client) bool {
	room, err := roomCall.Do(ctx, member, control.None{})
	if err == nil {
		s.nearlyFull.Store(member, room < AmpleRoom)
	}
	if yes := err == nil && room > spareRoom; ctx.Err() == nil {
		s.lackedRoom.Store(member, !yes)
		return yes
	}
	lacked, _ := s.lackedRoom.Load(member)
	return lacked != true && s.answersHeartbeats(member)
}

func (s *Succession) answersHeartbeats(member *control.Client) bool {
	return slices.ContainsFunc(s.Raft.Status().Members, func(m consensus.MemberStatus) bool {
		return m.Answering && s.Peers.Control(m.Member) == member
	})
}

// CheckRoomWithout refuses a voter's removal unless a majority of the others have room.
// The log learns of a full disk only when an entry fails, which an idle cluster never shows.
func (s *Succession) CheckRoomWithout(ctx context.Context, id uint64) error {
	voters := slices.DeleteFunc(s.Raft.Status().Members, func(m consensus.MemberStatus) bool { return !m.Voter })
	remaining := slices.DeleteFunc(slices.Clone(voters), func(m consensus.MemberStatus) bool { return m.ID == id })
	if len(remaining) == len(voters) {
		return nil
	}
	needed := len(remaining)/2 + 1
	if id != s.Members.Self && s.hasRoom() {
		needed--
	}
	if s.pollAmong(ctx, remaining, peer.Timeout, needed, roomFor(0)) {
		return nil
	}
	return cmp.Or(ctx.Err(), fail.As(fail.ErrUsage,
		"without node %d there would be no quorum: too few of the other %d voters are up, proven and able to store entries, with room on their disks", id, len(remaining)))
}

// A MemberTest asks a member a yes-or-no question. Silence counts as no.
type MemberTest func(ctx context.Context, member *control.Client) bool

func roomFor(bytes uint64) MemberTest {
	return func(ctx context.Context, member *control.Client) bool {
		room, err := roomCall.Do(ctx, member, control.None{})
		return err == nil && room > withMargin(bytes)
	}
}

func withMargin(bytes uint64) uint64 { return bytes + bytes/8 + spareRoom }

// agrees returns the question that a call puts.
func agrees(call control.Call[control.None, bool]) MemberTest {
	return func(ctx context.Context, member *control.Client) bool {
		yes, err := call.Do(ctx, member, control.None{})
		return err == nil && yes
	}
}

// Poll asks the other proven voters, and reports whether the needed number say
// yes. The slower calls run on, since cancelling one closes its connection.
func (s *Succession) Poll(ctx context.Context, timeout time.Duration, needed int, ask MemberTest) bool {
	return s.pollAmong(ctx, s.Raft.Status().Members, timeout, needed, ask)
}

func (s *Succession) pollAmong(ctx context.Context, members []consensus.MemberStatus, timeout time.Duration, needed int, ask MemberTest) bool {
	answers := make(chan bool, len(members))
	asked := 0
	for _, m := range members {
		if m.Voter && m.Proven && m.ID != s.Members.Self {
			asked++
			go func() {
				ctx, cancel := context.WithTimeout(s.Running, timeout)
				defer cancel()
				began := time.Now()
				yes := ask(ctx, s.Peers.Control(m.Member))
				if yes {
					s.Peers.RoundTrips.Note(m.ID, time.Since(began))
				}
				answers <- yes
			}()
		}
	}
	return peer.AwaitQuorum(ctx, answers, asked, needed)
}
