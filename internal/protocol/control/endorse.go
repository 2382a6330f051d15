package control

import (
	"crypto/tls"
	"slices"
	"strings"
)

// Asking a far node who leads takes three round trips. So a follower also names its leader in every TLS
// handshake, in the status that is stapled to its certificate. That takes two, and is signed with the
// rest of the handshake, so it is the node's word as of that moment.

// followsStatus, followed by a leader's ID, is that status.
const followsStatus = "slipway-follows-"

// Endorsing returns a server's settings with which it endorses the leader whose ID followed gives, unless that is "".
func Endorsing(secure *tls.Config, followed func() string) *tls.Config {
	endorsing := secure.Clone()
	endorsing.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		leader := followed()
		if leader == "" {
			return secure, nil
		}
		stapled := secure.Clone()
		stapled.Certificates = slices.Clone(secure.Certificates)
		stapled.Certificates[0].OCSPStaple = []byte(followsStatus + leader)
		return stapled, nil
	}
	return endorsing
}

// endorsedIn returns the ID of the leader that a server has named in a handshake.
func endorsedIn(state tls.ConnectionState) (leaderID string, named bool) {
	leaderID, named = strings.CutPrefix(string(state.OCSPResponse), followsStatus)
	return leaderID, named && !state.DidResume // which would repeat an earlier one's
}
