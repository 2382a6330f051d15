package control

import (
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
)

// Asking a far node who leads takes three round trips. So a client also puts the question in its TLS
// handshake, by offering an application protocol that names the leader. A node that follows that leader
// chooses the protocol, and hangs up. That takes two round trips, beside the commit, and is the node's word as of that moment.

// followsProtocol, followed by a leader's ID, is the name of that protocol.
const followsProtocol = "slipway-follows-"

// Endorsing returns a server's settings with which it endorses the leader whose ID followed gives, unless that is "".
func Endorsing(secure *tls.Config, followed func() string) *tls.Config {
	endorsing := secure.Clone()
	endorsing.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if len(hello.SupportedProtos) == 0 {
			return secure, nil
		}
		leader := followed()
		if leader == "" || !slices.Contains(hello.SupportedProtos, followsProtocol+leader) {
			return secure, nil
		}
		agreed := secure.Clone()
		agreed.NextProtos = []string{followsProtocol + leader}
		return agreed, nil
	}
	return endorsing
}

// askIfFollows is [leaderSearch.askWhoLeads] on a new connection, whose handshake may endorse a leader.
func (s *leaderSearch) askIfFollows(ctx context.Context, node, leaderID string) vote {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var endorsed atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{TLSHandshakeDone: func(state tls.ConnectionState, err error) {
		if err == nil && state.NegotiatedProtocol == followsProtocol+leaderID {
			endorsed.Store(true)
			cancel()
		}
	}})
	try := s.attempt(ctx, route{node: node})
	transport := s.client.http.Clone()
	try.http = transport
	transport.TLSClientConfig.NextProtos = append([]string{followsProtocol + leaderID, "http/1.1"}, transport.TLSClientConfig.NextProtos...)
	defer transport.CloseIdleConnections()
	said := s.askWhoLeads(try)
	if endorsed.Load() {
		return vote{id: leaderID}
	}
	return said
}
