// Package wire is the public HTTP protocol that Slipway's own programs speak
// to mirrors and origin nodes: its paths, limits and messages, and a Client
// for one server. docs/reference/http-api.md is the reference.
//
// Nothing here is trusted. The package bounds and frames what a server sends;
// the caller checks signatures and hashes. Every reply is read in bounded
// memory, and a request is cancelled when it stops moving, never for running long.
package wire

import (
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
)

// Paths, relative to a server's base URL. Those that end in a slash take a
// number or a hash, and never change, so a cache may keep them.
const (
	PathObject    = "/objects/"
	PathRoot      = "/roots/"
	PathKeyList   = "/keys/"
	PathHeartbeat = "/heartbeat"
	PathCaches    = "/caches"
	PathMirrors   = "/mirrors"
	PathStatus    = "/status"
	PathFleet     = "/fleet"
	PathHead      = "/head"
	PathWatch     = "/watch"
	PathObjects   = "/objects"
	PathOffers    = "/offers"
	PathParts     = "/parts/"
	PathLookup    = "/lookup"
)

const (
	// HeaderProtocol carries Protocol on requests and replies.
	HeaderProtocol = "Slipway-Protocol"
	// Protocol is the version of the messages in this package.
	Protocol = "1"
	// HeaderVersion names the version that a reply was read from.
	HeaderVersion = "Slipway-Version"
	// HeaderPass has a mirror's pass, without which its requests don't go ahead of readers'.
	HeaderPass = "Slipway-Pass"
	// HeaderReason explains a 503, which must have no body: apt retries one that
	// has for seven seconds before it tries the next mirror.
	HeaderReason = "Slipway-Reason"
	// ReasonNoVersion is the reason that a client takes for [ErrNoVersion].
	ReasonNoVersion = "no version is held whole yet"
)

// Limits that both ends enforce.
const (
	// MaxBatch is the most ids or paths in one request.
	MaxBatch = 4096
	// MaxLookupBytes bounds the body of a lookup.
	MaxLookupBytes = 512 << 10
	// MaxNodeBytes bounds the records in a reply to /lookup.
	MaxNodeBytes = 4 << 20
	// MaxAnnouncedBytes bounds the records in an announcement.
	MaxAnnouncedBytes = 1 << 20
	// MaxDocument bounds a signed note, a status or the first line of a message.
	MaxDocument = trust.MaxMirrorsNote
	// MaxWait bounds a server's silence during a long poll. It stays below
	// the 30 s after which proxies commonly drop an idle request.
	MaxWait = 25 * time.Second
)

// ErrNotHeld is a server's 409: it doesn't hold that version, though another
// may. It Is fail.ErrUnavailable.
var ErrNotHeld = fail.As(fail.ErrUnavailable, "this server doesn't hold that version")

// ErrBusy is a server's 429 or 503: it may answer if asked less, or later. It Is
// fail.ErrUnavailable.
var ErrBusy = fail.As(fail.ErrUnavailable, "the server is busy")

// ErrNoVersion is the 503 of a server that has yet to hold a version. It Is ErrBusy.
var ErrNoVersion = fail.As(ErrBusy, ReasonNoVersion)

// ErrInterrupted is a reply that broke off, or a server that went silent. It Is
// fail.ErrUnavailable.
var ErrInterrupted = fail.As(fail.ErrUnavailable, "the reply was interrupted")
