package wire

import "time"

// Status is the JSON of /status. A mirror or origin node fills in what only it
// knows; the HTTP reader adds the fields from Repository on.
type Status struct {
	Role string `json:"role"`           // "mirror" or "origin"
	Name string `json:"name,omitempty"` // a mirror's key's; an origin node gives its Member.Address
	// Progress is set while the server is catching up.
	Progress *Progress `json:"progress,omitempty"`
	// DiskFull says that syncing has stopped for want of room. Serving goes on.
	DiskFull bool `json:"disk_full,omitempty"`
	// Sources are the servers that a mirror fetches from, best first.
	Sources []string `json:"sources,omitempty"`
	// Problems are plain sentences for the operator, empty when all is well.
	Problems []string `json:"problems,omitempty"`
	// Members are the origin's nodes, as this one sees them.
	Members []Member `json:"members,omitempty"`
	// FetchedBytes counts what was downloaded since the process started.
	FetchedBytes uint64 `json:"fetched_bytes"`

	Repository string `json:"repository"`
	// Release is the release of Slipway that the server runs.
	Release string `json:"release,omitempty"`
	// Version is the newest version on offer, or 0 for none.
	Version     uint64    `json:"version"`
	PublishedAt time.Time `json:"published_at"` // of Version
	NewestKnown uint64    `json:"newest_known"`
	// LagSeconds is how long the server has known of a version newer than Version.
	LagSeconds float64 `json:"lag_seconds"`
	Oldest     uint64  `json:"oldest"` // the oldest version retained
	Retained   int     `json:"retained"`
	// Freeing is how many of the retained have just expired, and count until their space is back.
	Freeing     int       `json:"freeing,omitempty"`
	HeartbeatAt time.Time `json:"heartbeat_at,omitzero"`
	// LinkFull says that the uplink is full, and readers are being slowed.
	LinkFull bool `json:"link_full,omitempty"`
	// MonthBytes is what has been sent and fetched this month, on a server with a MonthlyLimit.
	MonthBytes   uint64 `json:"month_bytes,omitempty"`
	MonthlyLimit uint64 `json:"monthly_limit,omitempty"`
	// Paused says why a mirror fetches no content for now.
	Paused string `json:"paused,omitempty"`
	// NoReaders says that a cache should be sent no readers now, as when it can't fetch.
	NoReaders bool `json:"no_readers,omitempty"`
	// Damaged counts the objects that failed a check and await repair.
	Damaged   int    `json:"damaged"`
	DiskBytes uint64 `json:"disk_bytes"`
	// ScrubbedAt is when the server last finished reading its whole store in search of damage.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
	// SentBytes counts what was sent since the process started.
	SentBytes uint64 `json:"sent_bytes"`
}

// Progress describes a transfer towards one version.
type Progress struct {
	Target         uint64  `json:"target"`
	BytesDone      uint64  `json:"bytes_done"`
	BytesLeft      uint64  `json:"bytes_left"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// SecondsLeft is an estimate, or 0 while there is none.
	SecondsLeft float64 `json:"seconds_left"`
	// CannotKeepUp says that the tree changes faster than the link carries.
	CannotKeepUp bool `json:"cannot_keep_up,omitempty"`
}

// Member is one origin node.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Leader  bool   `json:"leader,omitempty"`
	// Healthy says that the member is in touch and counts towards a quorum.
	Healthy bool `json:"healthy"`
	// State says why not, in a word or two: "catching up", "unreachable".
	State   string `json:"state,omitempty"`
	Version uint64 `json:"version,omitempty"`
	// ScrubbedAt is its [Status.ScrubbedAt], as of its last answer.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
}
