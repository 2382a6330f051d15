// Package history is the record of a run: what publishers and clients sent and
// got, and what was done to the servers meanwhile. It holds observations only.
// All times are on one monotonic clock, counted from the start of the run.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"time"
)

// Never is the time of something that didn't happen.
const Never = time.Duration(math.MaxInt64 / 2)

// History is a whole record.
type History struct {
	Header
	Publishes []Publish
	Reads     []Read
	Roots     []Root
	Takedowns []Takedown
	StageActs []StageAct
	Probes    []Probe
	Taggings  []Tagging
	Faults    []Fault
	Hiccups   []Hiccup
	Incidents []Incident
}

// Header describes the run.
type Header struct {
	Format int       `json:"format"`
	Began  time.Time `json:"began"`
	Seed   uint64    `json:"seed"`
	// Folder holds all of the run's paths, and starts each of its publishes' tags.
	Folder  string   `json:"folder"`
	Origins []string `json:"origins"` // URLs, which name servers throughout
	Spares  []string `json:"spares,omitempty"`
	Mirrors []string `json:"mirrors"`
	// TagKeepers are the mirrors that keep tagged versions.
	TagKeepers []string `json:"tag_keepers,omitempty"`
	// Drill names the disaster of a run that never changes a file, and may span a recovery.
	Drill string `json:"drill,omitempty"`
	// FaultsKnown says that whatever isn't recorded as a Fault didn't happen.
	FaultsKnown bool `json:"faults_known"`
}

// KeepsTags reports whether a server holds tagged versions beyond their retention.
func (h Header) KeepsTags(server string) bool {
	return !slices.Contains(h.Mirrors, server) || slices.Contains(h.TagKeepers, server)
}

// Span runs from before a request was sent until after its answer came.
type Span struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

// Overlaps reports whether the spans share a moment.
func (s Span) Overlaps(o Span) bool { return s.Start <= o.End && o.Start <= s.End }

// Files maps paths in the run's folder to a [Digest], or to "" for no file.
type Files map[string]string

// Digest stands for a file's bytes: it is the start of their SHA-256.
func Digest(content []byte) string { return DigestOfSum(sha256.Sum256(content)) }

// DigestOfSum is the [Digest] of the bytes with this SHA-256.
func DigestOfSum(sum [sha256.Size]byte) string { return hex.EncodeToString(sum[:8]) }

// Outcome is the kind of an answer.
type Outcome string

// The outcomes, with their exit codes and HTTP statuses.
const (
	OK          Outcome = "ok"
	Conflict    Outcome = "conflict"    // 3
	NotFound    Outcome = "not found"   // 4, 404
	NotHeld     Outcome = "not held"    // 409
	Expired     Outcome = "expired"     // 5, 410
	Unavailable Outcome = "unavailable" // 6, 503
	Corrupt     Outcome = "corrupt"     // 7
	Unknown     Outcome = "unknown"     // 8
	TakenDown   Outcome = "taken down"  // 9, 451
	Rebuilt     Outcome = "rebuilt"     // 10
	Preempted   Outcome = "preempted"   // 3 or 4, for a landing
	Refused     Outcome = "refused"     // for a job's key: 1, 2, or 3 from the index check
	Killed      Outcome = "killed"      // by the workload, before it answered
	Silent      Outcome = "silent"      // no connection, or no response
	CutOff      Outcome = "cut off"     // a response that ended early
	Other       Outcome = "other"       // any other exit code, status or error
)

// Publish is one run of the publish, revert, cp or mv command.
type Publish struct {
	Span
	Client string `json:"client,omitempty"` // the state folder, unless it was a new one
	// Tag is this attempt's message, and so stands in the root if it lands.
	Tag string `json:"tag"`
	// Change is shared by an attempt and its retries, of which one may land.
	Change string `json:"change"`
	// New is what the paths are to hold. What they held is Old for a working copy,
	// and otherwise what version Base holds. A revert has only Revert.
	New    Files  `json:"new,omitempty"`
	Old    Files  `json:"old,omitempty"`
	Base   uint64 `json:"base,omitempty"`
	Revert uint64 `json:"revert,omitempty"`
	// Source is the version that a copy names.
	Source uint64 `json:"source,omitempty"`
	// A landing also has the changes of Stage, up to Revision. With WholeStage it named none, and was told which.
	Stage      string `json:"stage,omitempty"`
	Revision   uint64 `json:"revision,omitempty"`
	WholeStage bool   `json:"whole_stage,omitempty"`
	// Key is set for a change to the archive. Lists is what its [PackageList] names, if it has one.
	Key   KeyKind `json:"key,omitempty"`
	Lists Files   `json:"lists,omitempty"`

	Outcome Outcome `json:"outcome"`
	Version uint64  `json:"version,omitempty"`
	Error   string  `json:"error,omitempty"`
	// KilledLate says that it was killed after it had printed its version.
	KilledLate bool `json:"killed_late,omitempty"`
	// Outlived says that it failed, and named the Version of an interrupted run, which no longer stands. That counts as [OK].
	Outlived bool `json:"outlived,omitempty"`
}

// Decided reports whether the attempt got a verdict, so that no retry follows.
func (p Publish) Decided() bool {
	return p.Outcome == OK || p.Outcome == Conflict || p.Outcome == Expired || p.Outcome == Preempted || p.Outcome == Refused
}

// TakenForOwnRevert reports whether a revert was refused for naming the one that an interrupted run made.
func (p Publish) TakenForOwnRevert() bool {
	return p.Outcome == Other && strings.Contains(p.Error, "is itself the revert that an interrupted run made")
}

// TakenForRerun reports whether the attempt was refused for repeating a version that was reverted.
func (p Publish) TakenForRerun() bool {
	return p.Outcome == Other && strings.Contains(p.Error, "this key published these very changes")
}

// Ask is how a read chose its version.
type Ask string

// The ways to choose a version.
const (
	Newest Ask = "newest" // pin, or /latest
	Head   Ask = "head"   // pin --origin, or /head?fresh
	Named  Ask = "named"  // by number, as every read in a session is
)

// Read is one plain HTTP request to Server, or else one call of the Go package
// or the command line by Client.
type Read struct {
	Span
	Client  string `json:"client,omitempty"` // the state folder
	Server  string `json:"server,omitempty"`
	Ask     Ask    `json:"ask"`
	Version uint64 `json:"version,omitempty"`
	// Tag is the name that was asked for. Version is then the answer's, if there was one.
	Tag string `json:"tag,omitempty"`
	// Files is what came back, even if the read then failed.
	Files Files `json:"files,omitempty"`
	// All, unless empty, is a folder ("." for the run's) that Files claims to hold all of.
	All string `json:"all,omitempty"`
	// Restricted marks a client that was told which servers to use.
	Restricted bool `json:"restricted,omitempty"`
	// Mount marks a client that is a mount, and lasts for the whole run.
	Mount bool `json:"mount,omitempty"`
	// New marks a client that had nothing but repo.toml.
	New bool `json:"new,omitempty"`
	// Refused is the file that was asked for, if the outcome is TakenDown or CutOff.
	Refused string `json:"refused,omitempty"`
	// Owed marks an unpinned read that didn't get a file of this version, which its server still had.
	Owed uint64 `json:"owed,omitempty"`
	// Final marks the audit, made once all publishes and faults have ended.
	Final bool `json:"final,omitempty"`

	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
}

// Root is the text of a signed root, as a server gave it, or as a publisher saved its acknowledgement.
type Root struct {
	At     time.Duration `json:"at"`
	Server string        `json:"server"`
	Text   string        `json:"text"`
}

// Takedown is the withdrawal of some bytes, from the command's first run to its success.
type Takedown struct {
	Span
	Digest string `json:"digest"`
	// Complied has the servers that the command named as having done so.
	Complied []string `json:"complied,omitempty"`
	// Lifted is when the first attempt to lift the order began, or 0. Restored is a version
	// that then had the bytes published again, or 0.
	Lifted   time.Duration `json:"lifted,omitempty"`
	Restored uint64        `json:"restored,omitempty"`
}

// FaultKind is what was done to a server.
type FaultKind string

// The kinds of fault.
const (
	Kill     FaultKind = "kill"      // SIGKILL
	Stop     FaultKind = "stop"      // SIGTERM
	Reboot   FaultKind = "reboot"    // SIGKILL, and the off-disk mark is lost
	Pause    FaultKind = "pause"     // SIGSTOP
	Cut      FaultKind = "cut"       // from other servers, but not from clients
	OneWay   FaultKind = "one-way"   // the same, in one direction
	Isolate  FaultKind = "isolate"   // nothing that it sends arrives
	Wipe     FaultKind = "wipe"      // restarted with an empty disk
	RollBack FaultKind = "roll back" // restarted with an earlier copy of its disk
	Restore  FaultKind = "restore"   // the same, for a mirror whose newest version must not go back
	Fill     FaultKind = "fill"      // its disk is full
	Flip     FaultKind = "flip"      // bits in its packs are flipped
	Jump     FaultKind = "jump"      // its wall clock is set
	Rotate   FaultKind = "rotate"    // the online key is replaced; it has no server
	Upgrade  FaultKind = "upgrade"   // some origin node still runs the earlier release; it has no server
	Join     FaultKind = "join"      // it becomes a member; it was down from the start
	Retire   FaultKind = "retire"    // it is removed for good
	Vouch    FaultKind = "vouch"     // the admin vouches for its disk
	Recover  FaultKind = "recover"   // the origin starts again from it; this ends when all must have heard
	Blackout FaultKind = "blackout"  // every origin node is down; it has no server
)

// Fault is something done to a server. Its span ends when the cause is removed.
type Fault struct {
	Span
	Kind   FaultKind `json:"kind"`
	Server string    `json:"server,omitempty"`
	Detail string    `json:"detail,omitempty"`
	// A recovery must keep the versions up to Kept, and gave out numbers from Fresh on.
	Kept  uint64 `json:"kept,omitempty"`
	Fresh uint64 `json:"fresh,omitempty"`
	// Logged is a version that an origin's disk or a backup in its reach had. Only those have stages.
	Logged uint64 `json:"logged,omitempty"`
	// LostTags are those that it deleted, since it found no copy of their versions.
	LostTags []string `json:"lost_tags,omitempty"`
}

// Everything is what a recovery must keep that may lose nothing.
const Everything = math.MaxUint64

// Hiccup is a time in which the recorder's machine failed to run it.
type Hiccup Span

// Incident is a failure that needs no judging, such as a server's panic.
type Incident struct {
	At   time.Duration `json:"at"`
	Text string        `json:"text"`
}
