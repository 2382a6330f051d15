// Package fleet is the origin's register of mirrors. From their check-ins it
// decides which mirrors are listed for clients, and gives each a [Plan] of
// whom to fetch from.
//
// All but its [Records] is soft state, held by the origin's leader and rebuilt from the
// check-ins: losing it costs time only. Mirrors are untrusted, and nothing that
// they report can change what a client reads. The package has no socket or
// clock; callers pass the time in. See docs/internals/register.md.
package fleet

import (
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
)

// Link is what a mirror knows of its capacity. Zero is unknown.
type Link struct {
	// Down is the best rate at which bytes have lately arrived. It is noisy.
	Down units.Rate `json:"down,omitempty"`
	// Up is the mirror's upload limit, if it has one.
	Up units.Rate `json:"up,omitempty"`
	// Sent is the best rate at which it has sent since its last report.
	Sent units.Rate `json:"sent,omitempty"`
}

// Report is what a mirror says when it checks in.
type Report struct {
	// URL is where the mirror can be reached; empty behind NAT.
	URL   string `json:"url,omitempty"`
	Relay bool   `json:"relay,omitempty"`
	// Protocol is its [Protocol].
	Protocol int `json:"protocol,omitempty"`
	// Release is the release of Slipway that it runs.
	Release string `json:"release,omitempty"`
	// Advised says that it has had advice since it started, from any leader.
	Advised bool `json:"advised,omitempty"`

	// Version is the newest that it holds whole, and Held how long it has.
	Version uint64        `json:"version"`
	Held    time.Duration `json:"held,omitempty"`
	// Withheld says that it doesn't offer that version, as when it has lost a part.
	Withheld bool `json:"withheld,omitempty"`
	// Earlier gives how long it has held each version that it switched to before
	// that one, since its last report.
	Earlier map[uint64]time.Duration `json:"earlier,omitempty"`
	// Root is the newest signed root that it has seen.
	Root []byte `json:"root,omitempty"`
	// Checkpoint and Displaced are the notes of those checkpoints on its board.
	Checkpoint []byte `json:"checkpoint,omitempty"`
	Displaced  []byte `json:"displaced,omitempty"`
	// Recovery is a key list from after the latest recovery that it knows of. It stops the nodes which that has replaced.
	Recovery []byte `json:"recovery,omitempty"`
	// Missed, unless 0, is a version that it holds and that a recovery has missed. MissedRoot is that version's ID.
	Missed     uint64    `json:"missed,omitempty"`
	MissedRoot object.ID `json:"missed_root,omitzero"`
	// Erased is the serial of the last takedown orders that it has carried out.
	Erased uint64 `json:"erased,omitempty"`
	// ErasedNote is the hash of their note.
	ErasedNote object.ID `json:"erased_note,omitzero"`
	// Left is how many bytes its target still lacks.
	Left uint64 `json:"left,omitempty"`
	// Stages are those that are spreading, by name.
	Stages map[string]StageProgress `json:"stages,omitempty"`
	// Stopped says that it cannot sync, as with a full disk.
	Stopped bool `json:"stopped,omitempty"`
	// Leaving says that it has been told to stop, and is only finishing its downloads.
	Leaving bool `json:"leaving,omitempty"`
	// Problem is the first of the problems on its own status page.
	Problem string `json:"problem,omitempty"`

	Profile
	// Running is how long ago it started, and Sent how many bytes it has sent since.
	Running time.Duration `json:"running,omitempty"`
	Sent    uint64        `json:"sent,omitempty"`
	// Size is a cache's.
	Size units.Bytes `json:"size,omitempty"`
	// Throttle is how many times its weight is to be halved, so that its monthly quota lasts.
	Throttle uint8 `json:"throttle,omitempty"`
	// Spent says that it wants no new readers this month, and Paused that it fetches no content for now.
	Spent  bool `json:"spent,omitempty"`
	Paused bool `json:"paused,omitempty"`

	Link Link `json:"link"`
	// OriginRTT is the shortest round trip that it has lately had to the origin.
	// Zero is unknown.
	OriginRTT time.Duration `json:"origin_rtt,omitempty"`
	// Site is the first of the origin's nodes that are nearest to it, counted from 0 in the order of their URLs.
	Site int `json:"site,omitempty"`
	// SparesSum is [SumOf] the spares that it was last advised.
	SparesSum uint64 `json:"sources_sum,omitempty"`
	// Received counts the verified bytes from each source, by URL, since its last report.
	Received map[string]uint64 `json:"received,omitempty"`
	// Waited is how long each source has owed it something, by URL, since its last report.
	// Requests that overlap count once.
	Waited map[string]time.Duration `json:"waited,omitempty"`
	// Sending is the part of that in which an object was on its way from the source.
	Sending map[string]time.Duration `json:"sending,omitempty"`
	// PassedOver names the relays that it has given up on since then, as silent, slow or wrong.
	PassedOver []string `json:"passed_over,omitempty"`
	// Overloaded says that its relays are slow even to answer, while the origin rations a starved fleet.
	Overloaded bool `json:"overloaded,omitempty"`
	// Sources are the other holders, or the feeders, in its plan.
	Sources []string `json:"sources,omitempty"`
	// PlanSum is [Plan.Sum] of the plan that it follows, or of the zero Plan. It is
	// zero only if the mirror's release follows no plans.
	PlanSum uint64 `json:"plan_sum,omitempty"`
}

// Advice is the origin's answer to a check-in.
type Advice struct {
	// Plan replaces the mirror's last one. It is nil when that stands.
	Plan *Plan `json:"plan,omitempty"`
	// Forming says that the mirror's plan is about to change. One that has had none
	// before waits for that, or all of a new fleet would start on the origin.
	Forming bool `json:"forming,omitempty"`
	// Spares are the relays to try if the plan fails, best first. If there are none, the
	// mirror keeps those that it has. They are left out when they haven't changed.
	Spares []string `json:"sources,omitempty"`
	// Unlisted says why the mirror's URL is not offered to clients, if that is
	// because of the admin or a check from outside.
	Unlisted string `json:"unlisted,omitempty"`
	// Told is the highest version that the mirror has ever reported.
	Told uint64 `json:"told"`
	// Newest is the origin's newest version. The register leaves it to its caller.
	Newest uint64 `json:"newest,omitempty"`
	// Takedowns is the serial of the origin's takedown orders. The register leaves it to its caller.
	Takedowns uint64 `json:"takedowns,omitempty"`
	// Checkpoint is the origin's. The register leaves it to its caller.
	Checkpoint checkpoint.Position `json:"checkpoint,omitzero"`
	// Heartbeat is the origin's latest, by which a recovery can tell that it works. The register leaves it to its caller.
	Heartbeat []byte `json:"heartbeat,omitempty"`
	// Staged says that stages have all of [Report.Missed], and Returned that those have landed or been dropped, by version Newest.
	// The register leaves both to its caller.
	Staged   bool `json:"staged,omitempty"`
	Returned bool `json:"returned,omitempty"`
	// Next is the longest that it should wait before checking in again.
	Next time.Duration `json:"next"`
}
