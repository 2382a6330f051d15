// Package fleet keeps track of the mirrors and decides who feeds whom.
//
// All of it is soft state, held by the origin's leader and rebuilt from the
// mirrors' check-ins: losing it costs time only. Mirrors are untrusted, and
// nothing that they report can change what a client reads. The package has no
// socket or clock; callers pass the time in.
package fleet

import (
	"time"

	"github.com/harborline/slipway/internal/units"
)

// Link is a mirror's capacity each way. Zero is unmeasured.
type Link struct {
	Down units.Rate `json:"down,omitempty"`
	Up   units.Rate `json:"up,omitempty"`
}

// Report is what a mirror says when it checks in.
type Report struct {
	// URL is where the mirror can be reached; empty behind NAT.
	URL   string `json:"url,omitempty"`
	Relay bool   `json:"relay,omitempty"`
	// Version is the newest that it holds whole, and Held how long it has.
	Version uint64        `json:"version"`
	Held    time.Duration `json:"held,omitempty"`
	// Earlier gives how long it has held each version that it switched to before
	// that one, since its last report.
	Earlier map[uint64]time.Duration `json:"earlier,omitempty"`
	// Root is the newest signed root that it has seen.
	Root []byte `json:"root,omitempty"`
	// Left is how many bytes its target still lacks.
	Left uint64 `json:"left,omitempty"`
	// Stopped says that it cannot sync, as with a full disk.
	Stopped bool `json:"stopped,omitempty"`
	// Link is its last measurement, within its own limits. Measure asks for
	// servers to make a new one against.
	Link    Link `json:"link"`
	Measure bool `json:"measure,omitempty"`
	// Reference says that it answers probes of the full size.
	Reference bool `json:"reference,omitempty"`
	// Pace is that of a transfer from Parent since its last report: see [Trace.Pace].
	Pace units.Rate `json:"pace,omitempty"`
	// RoundTrips are to the landmarks, by URL; zero for one that didn't answer.
	RoundTrips map[string]time.Duration `json:"round_trips,omitempty"`
	// Parent is its first source, and Trouble the sources that have failed it
	// since its last report.
	Parent  string   `json:"parent,omitempty"`
	Trouble []string `json:"trouble,omitempty"`
}

// Advice is the origin's answer to a check-in.
type Advice struct {
	// Sources are the URLs to fetch from, best first. If there are none, the
	// mirror keeps those that it has.
	Sources []string `json:"sources,omitempty"`
	// Rate is how fast the plan expects the mirror to receive.
	Rate units.Rate `json:"rate,omitempty"`
	// Told is the highest version that the mirror has ever reported.
	Told uint64 `json:"told"`
	// Newest is the origin's newest version. The register leaves it to its caller.
	Newest uint64 `json:"newest,omitempty"`
	// Next is the longest that it should wait before checking in again.
	Next time.Duration `json:"next"`
	// Landmarks, if any, are the servers to take new round trips to.
	Landmarks []string `json:"landmarks,omitempty"`
	// Probe tells the mirror to measure its link against that server, and
	// against those of ProbeToo at the same time.
	Probe    string   `json:"probe,omitempty"`
	ProbeToo []string `json:"probe_too,omitempty"`
}
