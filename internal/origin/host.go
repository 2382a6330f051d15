package origin

import (
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/succession"
	"github.com/harborline/slipway/internal/store"
)

// A Host is the machine that a node runs on: its disk, its memory and its network.
// Every field but MarkDir must be set.
type Host struct {
	// Dir is the node's data folder, and FS the file system that its store uses.
	Dir string
	FS  store.FS
	// MarkDir is a folder that a restart of the machine erases. See
	// [consensus.Config] for its use and its default.
	MarkDir string
	// Dial connects to other servers.
	Dial peer.Dial
	Listeners
	// Now is its clock, which may be wrong.
	Now func() time.Time
	// CPUShare is as [succession.CPUShare].
	CPUShare func(time.Duration) float64
	Logger   *slog.Logger
}

// LocalHost returns this machine, with a node's data in dir.
func LocalHost(dir string, listeners Listeners, log *slog.Logger) Host {
	dialer := &net.Dialer{Timeout: peer.Timeout}
	return Host{Dir: dir, FS: store.OS, Dial: dialer.DialContext, Listeners: listeners, Now: time.Now, CPUShare: succession.CPUShare, Logger: log}
}

// Listeners are a node's two ports.
type Listeners struct{ Public, Control net.Listener }

// Listen opens the public port at address, and the TLS port after it.
func Listen(address string) (Listeners, error) {
	public, err := net.Listen("tcp", address)
	if err != nil {
		return Listeners{}, err
	}
	control, err := net.Listen("tcp", config.ControlAddr(public.Addr().String()))
	if err != nil {
		return Listeners{}, errors.Join(err, public.Close())
	}
	return Listeners{Public: public, Control: control}, nil
}

// Close closes both ports.
func (l Listeners) Close() {
	l.Public.Close()
	l.Control.Close()
}
