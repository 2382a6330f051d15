package main

import (
	"context"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/harborline/slipway/internal/serve/host"
)

// addHostFlags adds the flags for the ports and certificates of a mirror, a cache or a redirector.
func addHostFlags(flags *pflag.FlagSet) {
	flags.Var(new(host.Address), "listen", "where to serve, such as :8080")
	flags.Var(new(host.Address), "tls-listen", "where to serve HTTPS, such as :443; --listen then stays plain HTTP")
	flags.String("tls-cert", "", "serve HTTPS, with the certificate chain in this PEM `file`")
	flags.String("tls-key", "", "the PEM `file` with that certificate's key")
	flags.Bool("acme", false, "get and renew certificates from Let's Encrypt, and accept its terms")
	flags.StringArray("acme-domain", nil, "a DNS `name` for --acme; by default the one in --advertise (repeatable)")
	flags.String("acme-directory", "", "the `URL` of another ACME authority's directory")
	flags.String("acme-email", "", "an `address` at which the authority can reach you")
}

// applyHostFlags replaces the settings for which flags were given.
func applyHostFlags(flags *pflag.FlagSet, p *host.Ports) {
	for name, setting := range map[string]*string{
		"listen": (*string)(&p.Listen), "tls-listen": (*string)(&p.TLSListen), "tls-cert": &p.TLSCert, "tls-key": &p.TLSKey,
		"acme-directory": &p.ACMEDirectory, "acme-email": &p.ACMEEmail,
	} {
		override(flags, name, setting, flags.Lookup(name).Value.String())
	}
	acme, _ := flags.GetBool("acme") // it is one
	override(flags, "acme", &p.ACME, acme)
	override(flags, "acme-domain", &p.ACMEDomains, flags.Lookup("acme-domain").Value.(pflag.SliceValue).GetSlice())
}

func override[T any](flags *pflag.FlagSet, name string, setting *T, value T) {
	if flags.Changed(name) {
		*setting = value
	}
}

// catchHangups keeps a SIGHUP that comes during a server's start.
func catchHangups() <-chan os.Signal {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	return hangups
}

// A hosted is a server that has opened its data.
type hosted struct {
	host *host.Host
	// dir is a folder of its own that lasts.
	dir     string
	serve   func(context.Context, net.Listener) error
	hangups <-chan os.Signal
	reload  func() error
}

// run serves until ctx ends.
func (h hosted) run(ctx context.Context) error {
	listener, err := h.host.Listen(h.dir)
	if err != nil {
		return err
	}
	go func() {
		for range h.hangups {
			h.host.NoteReload(h.reload())
		}
	}()
	return h.serve(ctx, listener)
}
