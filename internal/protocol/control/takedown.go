package control

import (
	"strconv"

	"github.com/harborline/slipway/internal/format/trust"
)

// The admin's calls for takedowns.
const (
	TakeDown      Call[Takedown, trust.Order] = "/v1/takedowns/add"
	LiftTakedown  Call[uint64, None]          = "/v1/takedowns/lift"
	ReadTakedowns Call[None, Compliance]      = "/v1/takedowns"
)

// A Takedown names the file to withdraw.
type Takedown struct {
	Path    Path   `json:"path"`
	Version uint64 `json:"version,omitempty"` // 0 for the newest, which makes the call unsafe to repeat
	Reason  string `json:"reason"`
	// Stage, if set, has the file, in place of a version.
	Stage StageRevision `json:"stage,omitzero"`
	// Newest says that the admin named no version or revision, and so may be repeating a takedown of what the path had earlier.
	Newest bool `json:"newest,omitempty"`
	// StillIn, unless 0, is a later version, or revision of Stage, in which the path must have the same file.
	StillIn uint64 `json:"still_in,omitempty"`
	// Confirm, if set, is the ID of an order in force to give again. It takes the place of all the other fields.
	Confirm uint64 `json:"confirm,omitempty"`
}

// At returns the request for another version, or revision of its stage.
func (t Takedown) At(number uint64) Takedown {
	if t.Stage.Name != "" {
		t.Stage.Revision = number
	} else {
		t.Version = number
	}
	return t
}

// Flag returns the command's flag that names the request's version or revision.
func (t Takedown) Flag() string {
	if t.Stage.Name != "" {
		return "--stage " + t.Stage.String()
	}
	return "--version " + strconv.FormatUint(t.Version, 10)
}

// Compliance is the orders, and how far each server has got with them.
type Compliance struct {
	Orders  []trust.Order      `json:"orders"`
	Servers []ServerCompliance `json:"servers"`
	// Contained are the IDs of the orders whose whole file stays on disk, as a part of another file.
	Contained []uint64 `json:"contained,omitempty"`
	// Unconfirmed are those that only a key from before a recovery has signed. They erase nothing.
	Unconfirmed []uint64 `json:"unconfirmed,omitempty"`
	// Unsigned are those in force that have no warrant, as from before 0.8.0.
	Unsigned []uint64 `json:"unsigned,omitempty"`
	// Head is the newest version.
	Head uint64 `json:"head,omitempty"`
}

// ServerCompliance is what an origin node or a mirror claims of itself.
type ServerCompliance struct {
	Name  string          `json:"name"`
	Role  string          `json:"role"` // "origin", "mirror" or "cache"
	State ComplianceState `json:"state"`
	// AwaitsUploads says that a pending node has erased the file, and that an upload from before the order may hold a piece.
	AwaitsUploads bool `json:"awaits_uploads,omitempty"`
}

// ComplianceState says whether a server has erased what the orders name.
type ComplianceState string

// The states. A Silent server complies before it next takes a version.
const (
	Complied ComplianceState = "complied"
	Pending  ComplianceState = "pending"
	Silent   ComplianceState = "silent"
	Misled   ComplianceState = "misled" // it holds orders that the origin never gave
)
