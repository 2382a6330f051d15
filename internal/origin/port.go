package origin

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/standing"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/control/gate"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// serveControl serves the TLS port, and returns once no call is using the store.
func (n *node) serveControl(ctx context.Context, listener net.Listener, secure *tls.Config) error {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	port := gate.New(listener, gate.LimitFor(files.Cur))
	routes := port.Sort(n.classify, n.routes())

	const allCalls = math.MaxInt32
	calls := semaphore.NewWeighted(allCalls)
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !calls.TryAcquire(1) { // the node is stopping
				panic(http.ErrAbortHandler)
			}
			defer calls.Release(1)
			routes.ServeHTTP(w, r)
		}),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       port.ConnContext,
		ReadHeaderTimeout: 10 * time.Second, // the handshake's limit too
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(n.log.Handler(), slog.LevelDebug), // strangers' failed handshakes
	}
	defer func() { _ = calls.Acquire(context.Background(), allCalls) }() // which can't fail
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(tls.NewListener(port, control.Endorsing(secure, n.followed))); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// followed returns the name of the other node that this one takes for the leader, or "".
func (n *node) followed() string {
	leader, remote := n.members.RemoteLeader()
	if !remote || n.standing.Check(standing.Vote) != nil {
		return ""
	}
	return NodeName(leader.ID)
}

// classify says whose share of the port a call may use, by what this node knows now.
func (n *node) classify(r *http.Request) gate.Class {
	// A node that is not among the members may have joined while this one was down.
	if id, isNode := peerID(r); isNode && !slices.Contains(n.members.Status().Former, id) {
		switch {
		case r.URL.Path == consensus.Path:
			return gate.Stream
		case strings.HasPrefix(r.URL.Path, control.ProxiedPrefix):
			return gate.Publisher // others' calls mustn't take the members' room
		}
		return gate.Member
	}
	caller := credential.Peer(*r.TLS)
	if caller.Role == credential.Admin {
		return gate.Admin
	}
	if _, err := n.replica.authorize(caller, control.MayConnect); err != nil {
		return gate.Stranger
	}
	if caller.Role == credential.Mirror {
		return gate.Mirror
	}
	return gate.Publisher
}

// orProxy serves calls, but passes on those that ask to be, if they are for the leader.
func (n *node) orProxy(calls http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		target := control.ProxyTarget(r)
		if target == "" {
			calls.ServeHTTP(w, r)
			return
		}
		caller := credential.Peer(*r.TLS)
		if _, err := n.replica.authorize(caller, control.MayConnect); err != nil {
			// This node's grants may be out of date, so it has no final word.
			control.Reply(w, nil, &control.RetryError{Reason: err.Error()})
			return
		}
		if target != peer.ToPublic(n.members.Status().Leader).Address {
			control.Reply(w, nil, n.gateway.redirect(errNotLeader))
			return
		}
		control.Proxy(w, r, target, n.peers.Transport, n.log)
	})
}
